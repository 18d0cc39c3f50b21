# Play each trouble again, and stop making calls cheaper

2027-01-10. In force.

Each trouble had been cured, or half cured, at a different commit, and two only on fake time. We played them all on real processes, on four cores of a busy host. Each figure is of one run.

## The troubles

| trouble | result | target |
| --- | --- | --- |
| too many calls | see [its entry](overload-without-collapse.md) | 80% of capacity (missed) |
| a sync of 200 ms | see [its entry](sidecar-on-a-slow-disk.md) | met, but for bulk from 8 writers |
| 15,000 edits a second on one document for 3 s | it is back to its 400 a second within 2 s | 5 s |
| the same on a plain value | the same | 5 s |
| other keys' p99 during those bursts | 87 and 47 ms, from 36 and 28 | unharmed (missed by 51 and 19 ms) |
| a value of 1 MB every 5 s among 24 members: others' p99 | 112 ms, from 121 | 50 ms more |
| the writer's p99 | 738 ms | 500 (missed) |
| a queue of 500 items a second, for 4 minutes | a poll takes 0.2 ms throughout | flat |
| the same with a member away, for 150 s | 0.1 to 0.2 ms | flat |
| a set of up to 48,000 elements | an addition takes 0.2 to 0.3 ms of the core | 1 ms |
| 4 of 16 members lose their lines for 3 s in each 6: others' p99, by two probes | 536 and 206 ms, from 129 and 218 | twice (missed by one probe) |
| then for 8 s in each 10 | 153 and 138 ms | twice |
| then are killed every 4 s | 185 and 156 ms | twice |

Each p99 of an edit among members is of only 25 to 150 probes, so it is the second slowest or so, and few of them met a large value. The queues' median poll finds few items.

The two misses among members are as they were, and need changes to the protocol which we did not make: [pieces of a value that neighbours pass on](large-values.md#what-would-meet-them), and [a quicker heartbeat](flapping.md) for a member's first two failures.

## What a call costs

Two changes were kept. Each figure is of four runs, with old and new in turn.

| change | measure | before | after |
| --- | --- | --- | --- |
| a document that is read or patched is merged in pooled memory | `BenchmarkPatch`, µs | 183 to 199 | 170 to 182 |
| | its bytes allocated | 29,100 | 23,500 |
| two sets of dots are merged in order, and not sorted | `BenchmarkUnion`, µs | 2.3 to 2.6 | 0.7 |

That sort was 3% of a call among 600 members. Neither change shows on real processes, where the host's speed moves by more. These have one core, 50,000 records in memory, and three runs of 2 s in turn.

| µs of processor | before this work | now | beside it | speed against that, by the medians | target |
| --- | --- | --- | --- | --- | --- |
| a read | 39; 29; 30 | 38; 35; 27 | nginx: 9.4; 9.2; 7.4 | 0.26 | 0.4 (missed) |
| a durable save | 68; 55; 64 | 70; 63; 66 | Valkey: 11.5; 11.4; 13.0 | 0.17 | 0.4 (missed) |
| a document's read and patch | 106; 165; 164 | 141; 156; 137 | | | |

Four cores against one were not measured again, since we had only four for the member and its clients.

**What stands in the way** is [as before](answers-together.md#what-stands-in-the-way): the profile is flat. In a read the socket's write had 34%, finding the record 14%, decoding it 8% and the socket's reads 6%. No other part had over 4%.

## A save on a crowded host

Among 600 members the slowest saves are at members whose hosts take half of their cores. In a trace of one, a save waited 29 ms at the median for the log.
The log's writer spent 1,690 ms of 3 s in syncs, and 23 ms in pacing them. So shorter pacing would gain nothing there, and the two syncs in turn are what costs.
[The sidecar](sidecar-on-a-slow-disk.md) would save one of those if it began at 5 ms and not at 50. But it writes every edit twice, on a core that is already short, and only real members can show which weighs more. That has not been tried.
