# Stranded5: a shadow sends a renamed branch again, under its old name

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A resumed machine's second life had spread and been renamed. Its log was then damaged on a read-only disk, and the values that it had written showed twice. This came with the fix of [Disks11](bug-disks11-read-only-and-damaged.md), and was never released.

**Cause.** A shadow takes no edits, and so never learned of the fork. It made its copies at once, under the origin's old name.

**Fix.** It makes copies only after three rounds with a link, and keeps what its peers say of forks as they meet it. It compares its logs with each fork's witness and with the peers' head of the renamed branch, and names its copies by that.
If they show nothing it asks, which is [Stranded4](bug-stranded4-log-of-an-unknown-life.md).

**Test.** `TestAResumedMachinesWritesCountOnceThoughTheyLeaveFromAShadow`.

**Cost.** Copies leave three rounds later.
