# Shed2: A restore overwrote a folder whose migration was cut short

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the operator's tools.

**How it showed.** A member was killed in its upgrade's switch-over. `depot restore` then succeeded, and its unsent writes were in no replica.

**Cause.** The restore looked for `store` and `log` while those had other names, finished the migration, and unpacked over the result.

**Fix.** It refuses a folder whose migration is unfinished.

**Test.** `TestARestoreRefusesAFolderWhoseMigrationWasCutShort`.

**Cost.** None.
