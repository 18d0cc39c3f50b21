# Edge4b: A full edge stays full if others have written much meanwhile

2027-01-09. Open. It is the part of [Edge4](bug-edge4-full-edge-cannot-compare.md) whose fix was undone, after an independent tester, a model, broke it.

**How it showed.** The edge sends every write, and answers reads from what it has. But it says `disk_full`, refuses writes and falls behind, until it is given room (D67).

**Cause.** A write leaves the outbox only once its record is in the view. A comparison needs room for all the records that differ, twice over.

**Fix.** Partly. The edge now [keeps that room for its own writes](bug-halt3-an-edges-own-writes-keep-it-full.md). It cannot know what others will write during a cut, and has only part of the reserve for that.

**What failed.** Releasing the writes first caused [Store4](bug-store4-full-edge-refuses-every-key.md) and [Store5](bug-store5-full-edge-hides-its-writes.md), which were worse.

**To avoid it.** Give the edge room for five times what it writes during a cut, and twice what others write. Once it has that, it recovers by itself.

**Test.** `TestAFullEdgeEmptiesItsOutboxThoughOthersHaveWrittenMuchMeanwhile` is expected to fail.

**Not yet tried.** An install could take over the staged tables, and so need the room only once.
