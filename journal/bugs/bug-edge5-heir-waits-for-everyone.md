# Edge5: After its parent's removal, an edge's writes waited for any absent member

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** Derby was removed in good order while Hull was expired. The writes of Derby's edge never arrived (B2).

**Cause.** Only the heir made a removed home's operations, and only once it had heard from every member.

**Fix.** [Any parent remakes them](../any-parent-remakes.md) at once. The heir still waits before it calls an edit lost.

**Test.** `TestTheWritesOfARemovedHomeWaitForNoAbsentMember`.

**Cost.** None: the heir's makings were remakings already.

**What failed.** To drop the heir's wait altogether has an edge delete a record that an absent member holds: `TestAnEdgeKeepsARemovedMembersEditThatAnAbsentMemberHas`.
