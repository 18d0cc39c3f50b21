# Rescue4: The check of a migration passed a read-only disk, and a restart overstated the lag

2027-01-09. Fixed. Found by a model that listed the known limits of release 2.0.

**How it showed.** `depot migrate --check` passed a disk on which the upgrade must fail (D47). After a clean restart `Depot-Behind` was up to ten minutes too high (D16).

**Cause.** The check only read. The time of last being caught up was saved every ten minutes.

**Fix.** The check writes a byte and removes it. A stop saves that time.

**Test.** `TestTheCheckRefusesAReadOnlyDisk` and `TestAfterACleanStopAMemberIsBehindOnlySinceThen`.

**Cost.** None. After a crash the header still errs on the high side.
