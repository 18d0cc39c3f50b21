# Keep the figures of release 2.0 out of the guide

2027-01-10. In force.

**The problem.** [The guide](../docs/performance.md) still gave figures of release 2.0 under the heading "this release", and marked others as older still. A reader could not tell which held for 4.0.

**The choice.** To measure them all again needs an idle machine of 32 cores, which we did not have. To delete them would hide their misses. So those that compare 2.0 with 1.1, that have newer figures, or that were already out of date in 2.0 are here. The rest stay in the guide, and name their release.

"The idle machine" is an otherwise idle virtual machine of 32 AMD EPYC cores, and "the shared machine" is a busy one. The last changes of 2.0 were to the scheduler, flushes, the log and catching up.

## Twenty members

From each version's own `depot-lab bench hollin --members 20 --skew 1 --records 1000000 --rate 8000 --duration 40s`, on the idle machine. One member is cut off and one is killed.
Each figure is the median of [three runs](a-beat-for-fewer-edits.md#twenty-members), with the worst in brackets. The first two columns ran in turn. No saved edit was lost.

| | release 2.0 | release 1.1 | [first working version](three-versions-in-turn.md) |
| --- | --- | --- | --- |
| edit-to-everywhere p99, ms | 160 [162] | 162 [167] | 173 [181] |
| save p50, ms | 2.9 [2.9] | 2.1 [2.1] | 1.9 [1.9] |
| save p99, ms | 10 [10] | 7 [14] | 6 [15] |
| a member's core, % | 37 [38] | 37 [39] | 29 [30] |
| resident, MiB | 285 [288] | 482 [515] | 855 [997] |
| wire bytes an edit | 73 [73] | 79 [79] | 105 [107] |

At this size the release needs less memory, but **spreads edits no sooner than 1.1, saves more slowly and uses as much of its core.**

## The cost of an edit

From `depot-lab bench depot --records 2500000 --memory 80MiB --duration 30s`, in turn with release 1.1 on the idle machine.
Each figure is the median of [three runs](a-beat-for-fewer-edits.md#one-depot), with the worst in brackets.

| | release 2.0 | release 1.1 | target |
| --- | --- | --- | --- |
| processor time, µs | 18.5 [20.1] | 24.6 [25.2] | half of 1.1's (missed) |
| bytes written | 280 [281] | 490 [497] | 260 (missed) |
| save p99 over a bare fsync, ms | 18 [19.5] | 19 [21] | 20 |

*Before the last changes of 2.0.* With 40 million records, one core holds 100,000 edits a second for ten minutes, at 7.5 µs and 274 bytes each. Those are the worse of two runs of `depot-lab bench feed --rate 100000` on the shared machine. Saves then miss their target.

## An edge on a slow line

*Before the last changes of 2.0.* From `depot-lab bench edges --records 1600000 --slices 512 --rate 1000 --changed 1,10`, once, on three cores of a shared machine with the folders in memory.
The edge has 800,000 records and 500 changes a second on 2 Mbit/s. Bytes leave out TLS, TCP and IP.

| | measured | target |
| --- | --- | --- |
| first fill | 326 s | 480 s |
| bytes for a change | 102 | 130 |
| a return after 10% of the records have changed, over what those need | 1.14 times | 1.3 times |
| the same after 1% | 1.20 times | 1.3 times |
| the same after 1% of only 100,000 records | 1.39 times | 1.3 times (missed) |
| an edit at one edge shows at an edge of another parent, p99 of 35 | 0.8 s | 2 s |
| the edge's memory | 91 MiB | 128 MiB |

## Indexes

The table is of edits that all need a read, as at level 3. It is from `depot-lab bench query --phase 90s` on the shared machine: a one-core member with 40 million documents and three indexes takes 25,000 edits a second.
Each figure is the worse of [one run and a repeat of its last phases](queries-without-a-sync.md#at-40-million-documents).

| | measured | target |
| --- | --- | --- |
| 100 matches, median | 10 ms | |
| the same, p99 | 63 ms | 20 ms (missed) |
| counting a million, median | 0.7 s | |
| the same, the worst of ten | 1.6 s | 1 s (missed) |
| more processor time for each edit | 14 µs | 5 µs (missed) |
| more written for each edit | 303 bytes | |
| building one | 8 minutes | 15 minutes |
| the member's peak memory | 1.1 GiB | 1.5 GiB |

## Returns and thin lines

*Before the last changes of 2.0.* In [`bench rejoin`](starved-members.md#returns), 20 s down takes 7.3 s, and a cut of 90 s 22 (one run, shared machine). In `bench catch-up`, three of nine together take 1.15 times as long as one (target 1.5).

*Before the last changes of 2.0.* In `depot-lab bench thin`, a member on 1 Mbit/s makes 0.4 Mbit/s of edits. They were everywhere in 2.4 s on a steady line with `--packets`, and 5.7 s after a cut of 10 s (target 5: missed), or with `--packets` [more](after-a-cut.md).

## Crews beside other work

*Before the last changes of 2.0.* From `depot-lab bench crews SCENE`, with the member on one core of the idle machine, and 200,000 records. Each row is the worst of three runs of 10 to 22 s.
A crew's time is a read and a save. Its usual p99 was 4 to 11 ms, and a bare sync's 2 to 6.

| beside | a crew's p99, ms | and |
| --- | --- | --- |
| `verify` | 15 | it digests 288,000 keys a second |
| four scanners | 17 | they read 54,000 keys a second |
| four scanners, an export, a backup, `verify`, and 25,000 edits a second from a peer | 25 | |
| 5,000 watches and that peer (one run) | 16 | the watches take 6% of the core, and 90 MiB before garbage |
| batches as fast as they are taken, among 9 members on 100 Mbit/s | 22 | the bulk makes 21,700 edits a second; crews' edits are everywhere in 740 ms at p99 |
| twice the edits that it can apply (`bench feed --rate 500000`) | [19 over a bare sync](prompt-saves.md) | it applies 245,000 a second, and `depot_propagation_lag_seconds` shows its lag |
| three times its capacity in calls, on 10,500 connections ([after those changes](lobby.md#too-many-calls)) | 327 | it serves 88% of its capacity (target 90: missed; median 99), and answers every probe |
