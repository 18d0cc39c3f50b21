# Disks10: some reads wait for a write to the log that has no room

2027-01-05. Open.

**How it shows.** Something else fills the disk in the middle of a write to the log, and takes the ballast's room too. Until there is room, reads of that write's keys get `disk_full`, and so does every scan.
If that write is the entry that gives an install its position ([K11](bug-k11-reads-hang-in-an-install.md)), every read does. No answer is wrong.

**Cause.** A read shows nothing that is not on the disk (R5). A scan does not know which edits it depends on, so it waits for all. A session needs a position that is after the install.

**What was tried.** Nothing was built. A scan could wait only for the keys that it passes, but an edit may leave no record to pass, and the index of conflicts leaves out those that an edit has resolved.

**Tests.** `TestAScanGoesOnThoughAWriteToAnotherKeyWaitsForRoom` and `TestReadsGoOnThoughTheDiskFillsAsAnInstallEnds`, which are expected to fail.
