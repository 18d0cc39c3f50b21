# Gantry5: A state delta waits for the absent keepers of a removed member's hashes

2027-01-09. Fixed. Found by an independent tester, a model, in the area of this round's fixes.

**How it shows.** Two of five members are down, and a third is removed by force. Of the two that are linked, the one behind says `hashes_awaited` until an absent member returns, expires or is excused (B9, D40). Nothing is lost.

**Cause.** The fix of [Line1](bug-line1-keeper-that-cannot-be-called.md) asks the keepers of a removed member's origins too. Before it, this wait ended with the removal.

**Why that fix stays.** Nothing in reach shows whether the removed member was ever resumed. If it was, going on would join two branches and lose writes, which is worse than the wait.

**Tried.** The keepers of a removed member's origin were asked, and not waited for. This bug's scene then passed four plays of four.
But the same five members were also played with a resume before the removal, and the one keeper of the second life down. The state delta joined the branches in four plays of four: the clocks were equal, and one member lacked the other's write. With the wait, none did. It was not kept.

**Why the two that are linked cannot decide.** The one ahead had those edits by a state delta, which brings only the last hash. That says nothing of the other's head without the edits between.

**Not built.** A state delta could bring the hashes of the edits that it stands for, at four bytes each. That is a new part of the transfer and of its install, which a sender on release 2.0 would still lack.

**Fix, 2027-01-10.** The wait has gone, with [Cuts1](bug-cuts1-a-state-delta-waited-for-hashes.md). The state delta goes ahead, and [an escrow](../escrow.md) keeps what it may wrongly remove. All above is how it stood before.

**Test.** This bug's scene, and `TestAStateDeltaWaitsForNoKeeper`.
