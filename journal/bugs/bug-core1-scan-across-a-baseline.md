# Core1: A scan's context removed a write that it had not seen

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of records and contexts.

**How it showed.** A token with two prefixes listed its records just as a baseline became stable. A save with a context from that page removed a cut-off member's acknowledged write, at every member.

**Cause.** A page with several ranges walks them all with one frontier, and completed that frontier again for each. That changed its baseline, but not the lists that it had worked out for the earlier one. The context then named the new baseline with the old one's exceptions, so it covered by stamp an origin that the member had not heard that far.

**Fix.** Completing a frontier returns a new one (`Frontier.Naming`), so nothing can change a baseline under its lists. A page completes its frontier once. The other makers of contexts (`FrontierFor`, `ReadToWrite`, `lockedFrontier`, `Snapshot`, `kv.Moment`, `GetMany` and salvage) each complete a fresh frontier once, and were sound.

**Test.** `TestABaselineThatBecomesStableDuringAScanWidensNoContext`.

**Cost.** One more small allocation for each write.
