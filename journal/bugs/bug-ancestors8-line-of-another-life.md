# Ancestors8: A patch left an older field at a machine that had used its dots twice

2027-01-06. Fixed. Found by its developer while narrowing [Ancestors5](bug-ancestors5-context-refused.md).

**How it showed.** A tablet read a field after two patches. The machine that had made them was resumed from an earlier snapshot, and wrote other keys. It took the tablet's patch, and showed it in conflict with the value from before those two. With that life lost, the conflict stayed.

**The cause.** A version of another branch is set apart from the context, so that its dot is not taken for the edit that is held under it. Its line went with it. R29 passed the write since that line was whole, and then nothing cut what it named.

**The fix.** The write cuts the ancestors that the branches share, and names those of the other branch by their marks, as it does the version itself.

**The tests.** `TestAResumedMachineHidesTheFieldsBeforeAPatchOfItsLostLife` and `TestAPatchAtAResumedMachineNamesTheLineOfItsLostLife`.

**The cost.** Such a patch names its paths once for each ancestor. Others pay nothing.
