# Disks10: some reads wait for a write to the log that has no room

2027-01-05. Fixed, with [two copies](../two-copies-of-own-edits.md). The rest of this entry is from before that. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it shows.** Something else fills the disk in the middle of a write to the log, and takes the ballast's room too. Until there is room, reads of that write's keys get `disk_full`, and so do scans that pass them.
No answer is wrong.

**Cause.** A read shows nothing that is not on the disk (R5), and the store keeps no earlier form of a record.

**What is fixed.** Every scan used to wait, with the feed and new watches, and so did every read if the write was the entry that gives an install its position ([K11](bug-k11-reads-hang-in-an-install.md)). A start then failed. While a write waits for room, a reader now looks through the entries that are not durable, and waits only for those of its own keys.
The feed and a watch stop at what is durable. An install's position counts as durable with the install, since a start makes its entry again.
`TestAScanGoesOnThoughAWriteToAnotherKeyWaitsForRoom`, `TestNothingIsShownOfAWriteThatWaitsForRoom`, `TestReadsGoOnThoughTheDiskFillsAsAnInstallEnds` and `TestReadsGoOnAfterARestartThoughTheDiskFilledAsAnInstallEnded` show these.

**What was tried** for the rest, on 2027-01-06. A memtable keeps every change beneath those that it has folded, and no flush ends before the log is synced. So the replica noted where in the memtable each group of edits began, until that was durable,
and a read that would have waited for room walked the store as it was before the first of them. A repair ended that view. It passed the test below and every story, with gets, scans and documents.

It failed 14 schedules, such as seed 85 of `TestRandomSchedules`. The oracle holds a read to every edit that the replica's clock covers, and that clock rises when an edit is applied, not when it is durable. So the member showed a value that it had replaced by its own account.
To keep the view, the clock by which a member is judged would have to be its durable one while a write waits, or an edit would have to be applied only once the log has taken it. The first weakens a judge in order to end a wait, and the second changes the path of every write. It was undone.

**Test.** `TestAKeyCanBeReadThoughAWriteToItWaitsForRoom`, which is expected to fail.
