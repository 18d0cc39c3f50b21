# Ops4b: A clock that was set back leaves a second upgrade waiting

2027-01-09. Fixed. Left by the model that fixed [Ops4](bug-ops4-second-upgrade-waits.md).

**How it showed.** On real processes, with each marker dated an hour back. Every member said `stale_disk` (D32).

**Cause.** Only two files' times tell a folder that release 1.0 has served since from one that was put back. No other cure has been built.

**Ruled out by reasoning.** A migration could note the old folder's marker, since another name would show that release 1.0 has served it. That does not show that it was served last: an operator may have gone on with the migrated folder in between, and the old one would then answer with old records.

**Fix.** It ended with its cause, and not by a cure: release 4.0 offers no way back to 1.x. The comparison of the two files' times was deleted.

**Test.** None. Its scene was deleted, since it needs what is no longer supported.
