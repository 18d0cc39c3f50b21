# Ancestors7: A recovered patch and its original left different documents

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** One depot made an object of a field's value. Another then patched the document twice, the second time inside that object, and its log lost all but that last patch.
Its copy hid the old value. A member that had the original, and not the first depot's patch, showed that value as a conflict. The clocks were equal, and they differed for good if that patch was lost.

**The cause.** The fix for [Ancestors4](bug-ancestors4-recovered-over-a-lost-write.md) has a recovered patch cut what its ancestors still show at its paths, as though only its own origin's lost edits could have cut that.
But a patch does not wait for a version that it leaves whole, and another origin's may have done it.

**The fix.** The patch's answer, which its log entry has, names every version that it left. The copy cuts nothing more if one of those is of another origin and is missing, or if the answer had no room to name them.

**The test.** `TestARecoveredPatchShowsAsItsOriginalThoughAnotherMembersPatchIsLost`.

**The cost.** None now, since such a patch cuts its ancestors as it is made (Ancestors4).
