# Disks47: a rebuilt table could pass for a whole one

2027-01-06. Fixed.

**How it showed.** Found by its developer while fixing Disks41, by reading, in two ways. A state delta that had begun before the [retired origins were lost](bug-disks1-retired-origins-lost-twice.md) completed the table, whatever its sender had.
And the key that said that the table was partial lay beside the table, so the same damage again could take it.

**Fix.** An install vets its sender again. What is known of a partial table is in the manifest, with the clock, and the install ends it in its one durable step.

**Test.** `TestAStateDeltaThatBeganBeforeTheRetiredOriginsWereLostCompletesThemOnlyIfItsSenderCan`. The key is gone, so nothing shows the second.

**Cost.** None. Release 1.0 could not read that manifest, and is [kept out](bug-disks39-older-release-and-a-rebuilt-table.md) meanwhile.
