# Wreck4: The feed lists twice what two salvages have entered

2027-01-09. Fixed. Suspected by a model that read the fix of Known16b, and shown by another.

**How it showed.** In a test. One folder was salvaged by force on both sides of a cut. The feed then had its `$inc` twice, under two dots (D18).

**Cause.** Each run spells out the increments that its own member lacked. The feed leaves out only an edge's repeats.

**Fix.** A run's receipt names the origins whose writes it entered, and the receipts that it had seen. If two runs share an origin and neither had seen the other, a member's feed answers `position_gone` in place of the one that came there second.

**Not chosen.** Feeding only the difference needs the first run's batch, which may have left the log. And a run gives the net change, in which the edits cannot be told apart.

**Test.** `TestTheFeedListsAnIncrementOnceThoughItWasSalvagedTwice` and `TestSalvagesThatCannotHaveEnteredOneEditTwiceLeaveNoGap`.

**Cost.** Readers of the feed must scan after such a pair. A member on release 2.0 still lists both.
