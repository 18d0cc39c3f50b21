# Label1: A salvage loses the writes of a member that was added later

2027-01-08. Fixed. No release had it.

**How it showed.** Two runs of `depot-lab record --faults all --seed 403743689` lost an acknowledged write that only the folder of m6 held.
The salvage counted the key as written, and the feed listed the write. No read showed it, and the salvage's list did not have it.

**Cause.** A salvage writes a copy and bans the lost dot. The copy's label was that dot with bit 62 set, and a ban chooses by label too.
Founders are numbered from 1, but `depot member add` drew any 24 bits. The simulator numbered joiners in order, so no story met this.

| two highest bits of the ID | what happened to the copy |
| --- | --- |
| 00 | nothing wrong |
| 01 or 11 | its label was the banned dot, so it was emptied |
| 10 | it passed for an edge's write. It outlived an edge's write that had replaced its original, and a second salvage did not enter it |

**Cure.** The label moves those two bits to its counter and flips bit 61, so it never has its original's origin, and can still be turned back.
New members get IDs under 2^22. Members that 1.x added keep theirs, so that alone would not do. Two members that are added on two sides of a partition now draw one ID once in four million times, not sixteen.

The first cure put them at bit 60 of the counter, which a tablet's numbers round, and left the tablet's rule as it was. They are now at bit 50, and `TestATabletAgreesWithGo` checks the way back.

**What was left.** An edge's mask took any name with bit 63 for another edge's write, so it also masked a key after the loss of a write by such a member of 1.x. A tablet likewise dropped the offset of such a member's lost increment.
Both tests of that bit went with [the masks](../ancestors.md). `TestAnEdgeGoesBackOnlyOnceWhenTheMembersWriteThatItReplacedIsLost` covers the first.

Six tests of `sim/edges` failed with such IDs, because they pushed to member 1 by its number. One story used an ID as an index. Those were faults of the tests.

**Tests.** `TestALostValueThatAnEdgeReplacedStaysGoneThoughItIsSalvagedBeforeTheEdgeSends` and `TestALostValueThatAnEdgeReplacedStaysGoneThoughItsCopyIsLostAndSalvagedToo` run with all four kinds of ID, by `sim.Config.IDsAfter`. Three kinds failed in each.
