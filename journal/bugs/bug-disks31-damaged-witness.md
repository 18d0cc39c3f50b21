# Disks31: a lost write passed for a torn one when its witness was damaged

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** The disk dropped the log's last write, and the sector of `log/synced` was bad or had changed. The member answered without that acknowledged write. So it did if it had no descriptor for the file at that moment.

**Cause.** A witness that could not be read was taken to say nothing, like one that was never written.

**Fix.** Beside a damaged witness no block counts as torn, so the log is set aside and the loss is named. Any other error in reading the file fails the start. [Disks40](bug-disks40-short-log-and-a-damaged-witness.md) doubts a clean end too.

**Tests.** `TestALostWriteIsNotTakenForATornOneWhenItsWitnessIsDamaged`, and `TestAFileThatCannotBeReadForAMomentIsNotNotedAsMissing`.

**Cost.** A write that a power cut really tore is then taken for damage too, and the member waits for the others.
