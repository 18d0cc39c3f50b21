# K11: reads hang if the disk fills during an install

2027-01-05. Fixed. Found by an independent review of the known defects and failing seeds in release 1.0.

**How it showed.** Something else filled the disk while a state delta was being installed, and every read waited until there was room.

**Cause.** The install stopped all readers, and then wrote tables and manifests, which wait for room.

**Fix.** Readers are stopped only once the new manifest is durable, just before the tree shows it. Links and rounds do not wait for the install's lock on a full disk.

**What was left.** Readers still waited for one entry of the log, which gives the install its position. That was fixed as part of [Disks10](bug-disks10-reads-wait-for-the-log.md).

**Test.** `TestReadsGoOnThoughTheDiskFillsDuringAnInstall`. **Cost:** none.
