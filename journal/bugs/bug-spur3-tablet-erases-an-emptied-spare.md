# Spur3: A tablet neither sent nor kept an emptied spare

2027-01-09. Fixed. Found by a model that looked for a twin of Last1.

**How it showed.** A tablet saved a batch under two prefixes, and dropped one. Its only member was restored. The value under the other prefix was gone, and `flush()` succeeded (D64).

**Cause.** Emptying a spare dropped all its writes.

**Fix.** The spare keeps its writes of the keys that are still wanted. They are set aside if the members lose the save, and the install changes one of those keys.

**Test.** `TestATabletSetsAsideWhatIsLeftOfAnEmptiedSpareThatTheMembersLose`.

**Cost.** Those writes stay in storage for as long as the spare.
