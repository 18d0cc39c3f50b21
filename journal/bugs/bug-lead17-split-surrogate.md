# Lead17: Half a character in a report stopped a tablet's pulls

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of tablets.

**How it showed.** The reason for a wait had an emoji at its 200th place, and the tablet never connected again.

**Cause.** The reason was cut inside a surrogate pair, the parent refused the report, and every pull began with one.

**Fix.** The tablet drops the half character, and pulls even if its report gets 400. Members now accept such a report too.

**Test.** `report` in `TestATabletKeepsSyncing`.

**Cost.** None.
