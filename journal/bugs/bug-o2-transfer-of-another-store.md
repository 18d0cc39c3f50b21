# O2: A restore resumed the old store's transfer

2027-01-05. Fixed. Found by an independent review of the operator's procedures in release 1.0.

**How it showed.** An operator moved `store` and `log` away during a refill, and restored a backup. The start resumed the refill, whose chunks removed nothing from the backup, so deleted records came back for good.

**Cause.** Chunks are changes to the store that they were worked out against, and nothing said which that was.

**Fix.** An incoming delta names the moments at which it was accepted and last staged, as a session does. A start discards it unless the store has been through both, and has delivered nothing from other members since.
A restore also removes `stage` and `snapshots`.

**Test.** `TestAnIncomingDeltaIsResumedOnlyOnTheStoreThatAskedForIt`.

**Cost.** A transfer that release 1.0 began names no store, so it begins again after the upgrade. That release ignores the two new fields.
