# Keep the figures of release 2.0 out of the guide

2027-01-10. In force.

**The problem.** [The guide](../docs/performance.md) still gave figures of release 2.0 under the heading "this release", and marked others as older still. A reader could not tell which held for 4.0.

**The choice.** To measure them all again needs an idle machine of 32 cores, which we did not have. To delete them would hide their misses. So they are all here, and the guide has only figures of 4.0.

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

## Beside other replicas

A replica on one core applies one writer's 25,000 edits a second, and has no clients. Only ours has TLS and keeps concurrent edits.
From [`depot-lab versus SYSTEM`](../internal/lab/README.md#against-other-systems) with `--records 1000000 --duration 40s --backlog 300000`, on the idle machine. Each figure is the median of three runs, or of nine for ours, with the worst in brackets.

| | ours | Valkey 9.1 | PostgreSQL 18.6 | NATS 2.15 |
| --- | --- | --- | --- | --- |
| µs for an edit | 3.7 [4.9] | 7.8 [8.9] | 16.9 [18.6] | 22.7 [24.8] |
| bytes written | 170 [174] | 582 | 448 | 532 |
| bytes on the wire | 74 [75] | 304 | 326 | 162 [163] |
| resident, MiB | 217 [226] | 360 [606] | 486 | 1,215 [1,299] |
| a new replica's copy, s | 3.3 [4.2] | 6.0 [6.4] | 3.6 [4.3] | 8.7 [17.8] |
| a backlog, thousand edits a second | 364 [244] | 343 [108] | 70 [66] | 64 [54] |

Ours takes [0.48 times](keep-a-fresh-copy.md#afterwards) Valkey's processor time, against a target of half. Three of the nine runs missed it, at up to 0.55. PostgreSQL and NATS ran [on another host](against-other-replicas.md#all-five-at-d57da4c3).

## Imports

From release 2.0's `depot import` of 100,000 fresh documents of 2 kB, on the idle machine. Each figure is the median of [three runs](draft-before-the-lock.md#a-fourth-pass), with the worst in brackets.

| the member has | documents a second | target |
| --- | --- | --- |
| one core | 16,600 [16,600] | 15,000 |
| four cores | 42,100 [41,300] | 45,000 (missed) |

## Edges

A one-core parent of release 2.0 takes 25,000 edits a second, in `depot-lab bench edges --edges N --slices 20 --rate 25000` on the idle machine. Each figure is the worst of [three runs](decode-in-runs.md#crews-tail).

| | measured | target |
| --- | --- | --- |
| its core for 10 edges | 7.4% | 8% |
| its core for 50 edges | 29% | 30% |
| a save's p99 with 10 edges, against 28 to 30 ms with none | 50 ms | unharmed (missed) |
| the same with 50 edges, against 17 to 27 | 34 ms | unharmed (missed) |

A thousand edges [add nothing to the clock](edge-pulls.md#a-crowd-in-figures).

## Refills and returns

From release 2.0's `depot-lab bench return`, on the idle machine, with the folders in memory. Each end has one core, and 25,000 edits a second take 27 to 35% of the sender's.
There are 2 to 5 million records, all edited during an absence. Each figure is the median of [six runs of two like builds](copy-in-turns.md#at-e831609d), with the worst in brackets.

| | line used, % (target: 80) | added to the p99 of the sender's saves, ms (target: 20) |
| --- | --- | --- |
| an empty member, 100 Mbit/s | 99 [98] | 1 [4] |
| an empty member, 500 Mbit/s | 92 [86] | 5 [12] |
| a state delta of every record, 500 Mbit/s | 82 [75: missed] | 7 [13] |
| the same, from a core that is 60 to 71% full | 52 [41] (missed) | 24 [35] (missed) |

On 100 Mbit/s the empty member is current in at most 1.16 times what its bytes need.

## A long absence

Two running stores of release 2.0 take the same edits from 600 origins, and one has a member away. Each figure is its peak size over the other's, in one run of
[`go test ./internal/storage/store -run AnAbsenceCosts`](long-absence.md#a-running-store).

| load | 30 edits a record | 400 edits a record | target |
| --- | --- | --- | --- |
| updates | 1.19 | 1.21 | 1.6 |
| the lab's mix | 1.11 | 1.03 | 1.6 |
| one edit in 20 deletes a key for good | 2.14 | 11.7 | 1.6 ([missed](../docs/known-issues.md)) |

The journal has the costs of [the store alone](cheaper-store.md), [roles](roles.md#cost), [sign-on](sign-on.md) and [schemas](schemas.md).
An aged cluster [misses its target for memory](retirements-in-memory.md).

With 40 million documents and release 2.0, [building an index](queries-without-a-sync.md#at-40-million-documents) took 8 minutes, and counting a million matches up to 1.6 s, against a target of 1 (missed).
