# Rollout6: A salvage dropped the writes that an edge had not sent again

2027-01-09. Fixed. Found by an independent tester, a model. The fix of [Ops11](bug-ops11-edge-write-hides-a-crews-removal.md) caused it.

**How it showed.** Every member was restored from a backup that was older than an edge's spares. The salvage of a sound folder exited with 0, and neither entered nor listed 37 of 120 writes. A counter stayed at 84 of 121 (D36, B19).

**Cause.** The salvage took a write for made again if the stream's receipt covered it. But a receipt jumps over the writes that the edge no longer has.

**Fix.** A write up to the last number that was passed over is listed, unless the cluster has a version of it or bans it. So is the total of a counter whose sum from that stream differs.

**Not chosen.** Entering them. A receipt keeps only the last such number, so an earlier write may have been made again and deleted since. For that reason the lines have `may_be_deleted`.

**Test.** `TestASalvageListsTheWritesThatAnEdgeNoLongerHadToSendAgain`.

**Cost.** The rest of such a key is listed too. If any stream has passed a number over, each log is read once more.
