# Gantry4: A log that could not be removed raised `log_unreadable` for good

2027-01-09. Fixed. Found by an independent tester, a model. The fix of [Rollout4](bug-rollout4-bad-inode-of-a-logs-folder.md) caused it.

**How it showed.** After a bad inode of `log/own`, the member sent all its edits, and then said that writes might be missing (D37, D52).

**Cause.** The log that was set aside could be removed only in part. The next start took what was left for a log that had lost its end.

**Fix.** What cannot be removed is renamed to `unremovable-*`, as an edge already did.

**Test.** `TestNoBadInodeKeepsAMembersUnsentWriteFromItsPeer`.

**Cost.** That folder stays until the operator checks the file system and deletes it. A crash just before the renaming still leaves the condition, which the runbook's steps end.
