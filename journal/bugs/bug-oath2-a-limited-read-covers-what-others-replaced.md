# Oath2: A limited read's context covers what the siblings that it left out had replaced

2027-01-10. Fixed. Found by an independent tester, a model, that was checking a record of requests against every promise. Release 2.0 has it too, and 1.1 does not.

**How it showed.** A key had two siblings. Cut-off York replaced the second, and a read there with `limit=1` showed only the first. A delete with that context at Leeds removed both (D6, B4). The replacement arrived after the cut. If York lost its disk first, neither it nor the value that it had replaced was left.

**Cause.** A context covers what its versions had replaced. [A record's header](../headers-and-ranges.md) says which dots have gone, and not which version took each, so a partial read covers them all.

**Fix.** The context of a partial read of a plain value also says which of its dots were not shown (`Context.Showing`). A member that has every shown sibling has already removed or banned all that those replaced. It ignores the other dots, the horizon and the bans.

**Tried.** A list of the shown dots is shorter. But release 2.0 passes unknown parts of a context on unchanged, so the list would lack a write that the client made there.

**Cost.** Such a context grows by a range for each origin, and for each gap between shown siblings. A member of release 2.0 ignores those, and behaves as before.

**Tests.** This bug's scene. The slow model's oracle had allowed a partial context all that its replica had seen replaced. It now allows only what the shown siblings replaced, at a replica that has them.

**A second reader** found that the oracle believed a context that called itself partial, even after a full read. It now also needs to have seen a sibling left out. A limited read whose context lacked the mark would still pass the slow model, and only the scene would show it.

**Still open.** [Oath2b](bug-oath2b-a-member-that-lacks-the-shown-sibling.md).
