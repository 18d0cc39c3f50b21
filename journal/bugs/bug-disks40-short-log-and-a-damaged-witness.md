# Disks40: a log that ended cleanly was trusted beside a damaged witness

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** The log's last file had lost its end at the edge of a block, and `log/synced` was damaged. The member answered without an acknowledged write, and said nothing.

**Cause.** [Disks31](bug-disks31-damaged-witness.md) doubted only a bad block at the end.

**Fix.** A start that finds the witness damaged sets the log aside, puts its edits back, and names a possible loss. So does one that finds it missing, zeroed or short, which [no power cut now leaves it](bug-disks44-torn-witness.md).

**Test.** `TestALogThatEndsCleanlyIsNotTrustedBesideADamagedWitness`.

**Cost.** Damage to that file alone, between its last write and a start, makes the member wait for the others and say `log_unreadable`.
