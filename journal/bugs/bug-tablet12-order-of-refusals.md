# Tablet12: A tablet refused a call for another reason than a member

2027-01-09. Fixed. Found by the generated test that compares a member, an edge and a tablet.

**How it showed.** A batch with two faults got `context_required` where the others gave `precondition_failed`, or the reverse. No call was made that should have been refused.

**Cause.** The tablet judged each write in turn. A member first refuses a delete with no context, then checks every condition, and then the rest.

**Fix.** `checkCall` keeps that order. The same test showed that at a member a matching tag stands in for a context that has seen nothing, and now it does here too. A first try took a delete's answer for such a context.

**Test.** `TestAMemberAnEdgeAndATabletAnswerAlike`.

**Cost.** A batch works out some tags twice.
