# S7: Writes that were lost with a missing log file were not named

2027-01-05. Fixed. Found by an independent review of storage in release 1.0.

**How it showed.** A cut-off member started without one segment. It caught up, deleted what it had set aside, and showed no condition, though 280 acknowledged writes were gone.

**Cause.** Only files that existed had anything to wait for.

**Fix.** When a log is set aside, each gap in its positions gets a stand-in file. That names the own edits which the next file or `log/synced` shows it to have held. It stays, with `log_unreadable`, until those have come, or for the operator if nothing says what they were.

**Test.** `TestWritesThatAreLostWithAMissingLogFileAreNamed`.

**Cost.** A missing file of which nothing is known raises the condition though it may have held no unsent write.
