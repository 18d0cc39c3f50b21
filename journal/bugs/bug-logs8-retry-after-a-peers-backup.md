# Logs8: A retry wrote again after another member's backup was restored

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A write reached a peer, and its member's disk was then filled from that peer's backup. The member showed the write, and made it again for a retry.

**Cause.** [Logs1](bug-logs1-retry-after-a-lost-disk.md) raises doubt when an own edit arrives. This one was in the store from the start, beside the peer's idempotency records.

**Fix.** A start that finds a store whose last incarnation was another member's, and that has own edits, puts retries in doubt. That is flushed with its own incarnation.

**Test.** `TestARetryWritesNothingAfterAnotherMembersBackupIsRestored`.

**Cost.** Ten minutes of `retries_in_doubt` after such a restore.
