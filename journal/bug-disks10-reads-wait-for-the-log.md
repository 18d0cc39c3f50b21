# Disks10: some reads wait for a write to the log that has no room

2027-01-05. Open.

**How it shows.** Something else fills the disk in the middle of a write to the log, and takes the ballast's room too. Until there is room, reads of that write's keys get `disk_full`, and so do scans that pass them.
No answer is wrong.

**Cause.** A read shows nothing that is not on the disk (R5), and the store keeps no earlier form of a record.

**What is fixed.** Every scan used to wait, with the feed and new watches, and so did every read if the write was the entry that gives an install its position ([K11](bug-k11-reads-hang-in-an-install.md)). A start then failed. While a write waits for room, a reader now looks through the entries that are not durable, and waits only for those of its own keys.
The feed and a watch stop at what is durable. An install's position counts as durable with the install, since a start makes its entry again.
`TestAScanGoesOnThoughAWriteToAnotherKeyWaitsForRoom`, `TestNothingIsShownOfAWriteThatWaitsForRoom`, `TestReadsGoOnThoughTheDiskFillsAsAnInstallEnds` and `TestReadsGoOnAfterARestartThoughTheDiskFilledAsAnInstallEnded` show these.

**What was tried.** Nothing was built for the rest. The key's earlier value would have to come from the last flush and a replay of the log, since a memtable folds changes together. Or the log would reserve its room before an edit is applied.

**Test.** `TestAKeyCanBeReadThoughAWriteToItWaitsForRoom`, which is expected to fail.
