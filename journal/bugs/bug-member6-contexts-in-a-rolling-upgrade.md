# Member6: Contexts were refused during a rolling upgrade

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes.

**How it showed.** With one member expired, a member of release 2.0 answered 400 `bad_context` 158 times in a load of 100 seconds.

**Cause, fix and cost.** It is [Merge4](bug-merge4-contexts-beside-2-0.md), found a second time.

**Test.** `TestWitnessesLookLikeAnEmptyAncestryToRelease2`.
