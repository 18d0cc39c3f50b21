# Wreck4: The feed lists twice what two salvages have entered

2027-01-09. Open. Suspected by a model that read the fix of Known16b, and shown by another.

**How it showed.** In a test. One folder was salvaged by force on both sides of a cut. The feed then had its `$inc` twice, under two dots (D18).

**Cause.** Each run spells out the increments that its own member lacked. The feed leaves out only an edge's repeats.

**The likely cure,** which has not been tried. The feed could compare a run's carried sums and labels with those of earlier runs in its log, and spell only the difference.

**To avoid it.** Salvage each folder at one member.

**Test.** `TestTheFeedListsAnIncrementOnceThoughItWasSalvagedTwice` is expected to fail.
