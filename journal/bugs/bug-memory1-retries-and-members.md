# Memory1: Idempotency records and lists of members were in no budget

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A token made one batch whose answer had 8 MB, and then 256 one-byte writes at once under its idempotency key. A member with `--memory 128MiB` reached 1,606 MiB.
Among 600 members, 1,000 unread lists of them took another 150 MiB.

**Cause.** Each write read the whole record, and held it while it waited for the write lock. The list was taken for a small answer.

**Fix.** Four records are read at once, and a large one keeps its turn until its write has had the lock. The list is charged like any other answer.

**Test.** `TestRequestsThatNameOneLargeIdempotencyRecordDoNotEachHoldIt`, `TestALongListOfMembersIsChargedToTheBudget`.

**Cost.** Keyed writes take turns for that one lookup. Under a flood, a list of over 32 members may be refused as `overloaded`.
