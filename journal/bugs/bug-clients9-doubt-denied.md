# Clients9: Every problem said `"in_doubt": false`, even one whose outcome is unknown

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** The API's description says that the field is present only if a write may have been repeated unseen. It was in every problem, so a client that was written from the description doubted every refusal, and an `outcome_unknown` denied its own doubt. The three clients and the console were not misled.

**Cause.** [Clients7's fix](bug-clients7-repeat-after-a-token-ends.md) used a tag by which this JSON encoder does not leave out `false`.

**Fix.** The field is left out unless it is true. `TestARefusalSaysWhenItMayHideAWriteThatWasRepeatedUnseen` now demands that.
The list of members had the same tag, and gave formats of 0 for one that had not reported. `TestMembersAreAddedAndRemoved` shows that.

**Cost.** None.
