# Gantry2: The feed lacked the removal that a salvaged `$max` followed

2027-01-09. Fixed. Found by an independent tester, a model. Release 2.0 fed no salvaged removal at all.

**How it showed.** At a cut-off depot a field of 130500 was removed, and then written with `{"$max":12}`. After the salvage the store said 12, and a reader of the feed kept 130500 (D18).

**Cause.** The salvage spelled no null where a copy writes. But a `$max` or a `$min` replaces nothing at its reader.

**Fix.** The null stays before such a copy if a lost patch had cleared that field.

**Test.** `TestTheFeedHasTheRemovalThatASalvagedMaxFollows`.

**Cost.** If some lost edit is in no log, each `$max` that took the place of another follows a null with no author. The reader's value is right all the same.
