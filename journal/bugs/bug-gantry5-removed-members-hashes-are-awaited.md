# Gantry5: A state delta waits for the absent keepers of a removed member's hashes

2027-01-09. Open. Found by an independent tester, a model, in the area of this round's fixes.

**How it shows.** Two of five members are down, and a third is removed by force. Of the two that are linked, the one behind says `hashes_awaited` until an absent member returns, expires or is excused (B9, D40). Nothing is lost.

**Cause.** The fix of [Line1](bug-line1-keeper-that-cannot-be-called.md) asks the keepers of a removed member's origins too. Before it, this wait ended with the removal.

**Why that fix stays.** Nothing in reach shows whether the removed member was ever resumed. If it was, going on would join two branches and lose writes, which is worse than the wait. No other cure has been tried.

**Test.** This bug's scene, among the open ones.
