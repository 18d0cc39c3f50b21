# D8: A fold overtook a slow write

2027-01-05. Fixed. Found by an independent review of documents in release 1.0.

**How it showed.** With no fault, 400 - 1 became a conflict of 499 and `null`.

**The cause.** A patch of a large document is drafted outside the write lock. Its counter was sealed and folded meanwhile, and the patch went on with a series that had ended.

**The fix.** No more folds are made ([why](../undo-folding.md)). A peer of release 1.0 may still make one, so a patch of counters is drafted again if a seal of its document, or a transfer, has arrived since its draft.

**The test.** `TestAnIncrementIsDraftedAgainIfAnOldPeerFoldsItsCounterMeanwhile`.

**The cost.** A peer's edit of a large document that is being read or drafted is decoded under the write lock.
