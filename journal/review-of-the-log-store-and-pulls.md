# Review the faster log, links, store and pulls

2027-01-08. In force.

**Problem.** [The compressed log](compress-the-log.md), reading on a beat, [early drafts](draft-before-the-lock.md), [the cheaper store](cheaper-store.md),
[sketches](edge-returns.md) and [pulls that read ahead](edge-pulls.md) were written in one day. A model that had written none of them read the code, and tried to break it.
Most of them begin above some size or rate that the simulation seldom reaches.

## What broke

The first three are pairs of [the emptying of remakings](first-making-wins.md) with an index. Their tests are in `view/index/remaking_test.go`, and each was seen to fail before its fix.

| what happened | cause | fix |
| --- | --- | --- |
| After a state delta, an index counted a deleted document for good | The delta brought only a receipt. The key that this emptied was in none of its tables | The install announces those keys too |
| The same after the repair of a receipt. Nothing told watches, edges or cached reads either | A repair has no entry in the log | One that empties a remaking makes an empty entry, and marks those keys as edited. So does a start that empties one, since the power may have failed in between |
| The home's edit that drops a remaking did not cure the index | Its patch is `{}`, which seemed to change no field | An index reads the document again after such an edit |
| One random history of edges in 60 got a 400 | A retry's time ran out on the simulated line, which gave the client's own failing body to the handler | The line returns that error, as net/http does |
| An edge and a member answered differently, with seed 26 | The test compared contexts by their text, and so sent the two different requests | It goes by their places. 200 seeds pass |

A start on a disk that takes no writes cannot make that entry. The next start that can write does.

## What found nothing

| what was tried | how much |
| --- | --- |
| The simulation with the thresholds lowered: nearly every block of the window compressed, overlapping saves always spaced, every patch drafted early, radix sorts from 2 keys, sorted runs of 24, a vocabulary of 6 words, a depth of 8 with flushes merged among themselves, and laggards kept for 10 s | Every family of schedules, with `-schedules 400` (150 for troubled reverts, counters and documents). Every story, and 60 seeds of the edges' histories |
| Three real members and an edge under batches of up to 400 writes, with kills and changes of parent. Scans in both directions were held to a model | 5,579 batches among 16 faults, and 2,163 among 24 under the race detector. It is kept as `TestBulkWritersLoseNothingAmongKillsAndAnEdgesMoves` |
| The same writers on release 1.1, which was killed while a member was cut off, and then migrated | Twice, with 276,000 and 223,000 records. Each writer's member had just its model |
| Fuzzing of batches, changes, columns, segments with compressed blocks, frames, tables' blocks and summaries, merges and edges' requests | 20 s each on three cores |
| `depot-lab bench feed` on one core, which reads on a beat | 25,000 edits a second for 30 s, and a kill |

With the lowered thresholds one story fails, since it searches the log's files for an edit's plain bytes.

The tablet's sketch and the restarts of BBR were only read. Power was cut only in the simulation.

One test of these parts had been loosened. After a start, the story of an unreadable log now allows three rounds in which too many edits count as unsent. It still forbids too few, and still needs the exact count.
