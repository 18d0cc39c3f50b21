# Gantry1: A wrong clock let a removed member's delete spread

2027-01-09. Fixed. Found by an independent tester, a model, in the area of this round's fixes. It was never released.

**How it showed.** A stolen member was removed by force, and deleted a record. A restored member reached it first, and passed the delete on (D44, D46). That took a clock that was stepped forward after the start, a remover's clock that was 12 s ahead, or a folder that was copied during an earlier wait.

**Cause.** The first fix of [Seed2](bug-seed2-refill-before-a-forced-removal.md) compared the ages of the wait and of the removal by wall clocks. Its author knew of these cases, and wrongly took them for a cost.

**Fix.** That fix is undone.

**Cost.** Seed2 is open again. It stops a member, and loses nothing.

**Test.** `TestADiskThatIsRestoredAfterAForcedRemovalPassesOnNothingWhateverItsClock`, whose case of a clock that is behind and then set fails with that fix.
