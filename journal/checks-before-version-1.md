# Repeat the checks after the last fixes: the runs before version 1

2027-01-05. In force, as a record of that release.

A check says something only of the commit that it ran on, so each was made again after the last fixes. These records stood in the guides until version 1.

## The outside check

Each was made once, by someone who wrote none of the code. `e1e3b1d` differs from `1e15533` in what a state delta reads, and `3777c45` from `698eb23` in when a store's format is looked at.

| commit | run | operations | faults | result |
| --- | --- | --- | --- | --- |
| `1e15533` | [50 members](fifty-members-with-no-log.md), 30 minutes, seed 7001 | 1,838,778 | 2,502 kills, 2,052 cuts, 755 wipes, 755 restores, 1,133 rollbacks, 755 pauses | all kept; 9 rounds at most |
| `e1e3b1d` | the same | 1,832,000 | the same | all kept; 10 rounds |
| `698eb23` | the same | 1,846,400 | the same | all kept; 11 rounds |
| `3777c45` | the same | 1,825,614 | the same | all kept; 10 rounds |
| `1e15533` | `--seed 8102 --duration 16m --members 12 --phase 10s --link-mbit 4`, on 2 cores | 874,194 | 523 kills, 296 cuts, 90 wipes, 90 restores, 136 rollbacks, 91 pauses | all kept; 36 rounds, within the allowance for bytes |
| `e1e3b1d` | the same | 846,250 | the same | all kept; 39 rounds, likewise |
| `698eb23` | the same | 979,461 | the same | all kept; 39 rounds, likewise |
| `3777c45` | the same | 956,371 | the same | all kept; 37 rounds, likewise |
| `e1e3b1d` | ten real machines, 4 minutes, seed 914127, a log of 1 MiB, a retention of 15 s | 342,584 | 6 power cuts of all ten and 7 of one; 3 partitions; a slow, a full and a wiped disk | all kept |
| `e1e3b1d` | the same with seed 914128, 16 KiB and 60 s | 272,809 | as many of each, in another order | all kept |
| `698eb23` | ten real machines, seed 914127, as above | 338,927 | those of that seed at `e1e3b1d`, rebuilt | all kept |
| `698eb23` | the same with seed 914128 | 296,329 | likewise | all kept |

The real machines had one core each, 1% packet loss and `--memory 2MiB`. Their faults were planned anew for `e1e3b1d`, so these do not repeat
[the earlier runs](real-power-cuts.md) of those seeds. A cut of all ten took about 0.7 s at most. In each run one partition was one-way, and power was also cut during each partition,
within 2 s of a heal, and with a disk full. The first run reached 44 expiries and 6 full resyncs, the second 1,981 partial state deltas. The wiped member was named with `--destroyed`.
A file that was never synced came back empty from 132 of the 134 cuts; the other two were on the slow disk.

For `698eb23` those two plans were rebuilt from the records, and each power cut came within half a second of its earlier time. The records do not show which partition was one-way, or how slow the disk was.
We took the last partition, and 20 operations a second. The slow disks then took 1 put between them, where they had taken 149, so these runs say little about writes to a slow disk.
The cap was probably lower, since a restart script was slower too, but a change in the product is not ruled out. The first run reached 43 expiries and 6 full resyncs, the second 1,206 partial state deltas.
The unsynced file again came back empty from all cuts but the two on the slow disk.

## Promises that it does not judge

Some were tried by a separate recording client, a throwaway that is not in this repository, on two to five real processes under load. It demands that
every acknowledged value is shown unless replaced, that none is doubled or comes back, and that all members agree. At `698eb23` 33 runs passed, with 755,320 calls, and **one failed**.
At `3777c45`, which answers that failure, all of 21 passed, with 358,947. The table counts the runs that passed, and a dash means that none was made.

| promise | earlier | `698eb23` | `3777c45` | what was done |
| --- | --- | --- | --- | --- |
| the bound, in a large store | **none: 22 rounds** at `1e15533`, and **21** at `e1e3b1d` with the sender restarted | 3 | – | gaps of about 5,000 edits in 40 million records, also with the sender killed during and after the gap: 1 round of a second each, and 5,200 records read at most |
| the bound's term for reading | – | 2 | – | 600,000 records, with 64% or more of the sender's tables rewritten during the gap. Four of six state deltas read the whole store. Nothing was allowed for it, and they took 8 rounds at most |
| repair in larger stores | 2 at `e1e3b1d` | 2 | – | 1.1 GB, with kills and a resumed resync; and 142 state deltas over 3 million records, with old keys changed on both sides of each cut |
| busy links and busy cores | 3 at `e1e3b1d` | 3 | – | heavy writes, sent directly and through a relay whose links learn phrases; members that share their cores with busy loops (12 rounds) |
| a retry gets the first answer, even while the first is in flight | – | 3 | 2 | copies of a request, and rivals under its key, sent at once through kills, pauses and resyncs. At `698eb23` repeats were up to 591 s old |
| a drained removal loses no write | 16 at `1e15533`, 3 at `e1e3b1d` | 3 | 3 | two in a row, the second of the member that alone held the first's edits; a leaver that was refilled and took more writes |
| a damaged store resurrects nothing, and keeps what its log holds | 23 at `9b468cb`, 2 at `e1e3b1d` | 2 | 2 | `--accept-stale-data` with no peer, then a link; with kills, expiry and an absent member |
| a damaged log loses only what cannot be read | 16 at `1e15533`, 2 at `e1e3b1d` | 2 | 2 | one write spoiled, before or after it had spread |
| a salvaged copy only carries its original (R12) | – | 6 | 2 | four members scanned throughout a salvage, while contexts from before and after it were used. No value may be shown twice, under another dot, beside its successor, or again once gone |
| a 5xx has its documented form, and only the log has the disk's own error | – | 1 | 1 | a full disk, failing writes, spoiled tables, too many watches and an empty disk. Every code but `internal` was met |
| an upgrade keeps records, sessions and retries, and the old binary then refuses the store | – | 1, and [**1 failed**](format-before-sweep.md) | 3 | from `6a2452c`, one member at a time under load, and an old backup restored. At `3777c45` the old binary may delete tables that the manifest does not list, and change nothing else |
| a store of a later format is left as it is | – | **none**, as a control | 2 | 24 refusals, all but two after a kill, of members built with higher format numbers. No byte in the member's folder may change |
| a backup is consistent | 2 at `e1e3b1d` | 2 | 2 | taken under load; restored at one member, and after the loss of every disk |
| a new member gets everything | 1 at `e1e3b1d` | 1 | 1 | two added on opposite sides of a partition, with kills |
| a token keeps to its prefix, and stays revoked | 1 at `e1e3b1d` | 1 | 1 | a partition, and kills of every member |
| an import can be run again | 1 at `e1e3b1d` | 1 | – | its member killed three times |

Four controls, which are not in those totals, were meant to fail and did. Retries without their key were doubled. `6a2452c` showed copies under other dots and after their removal, and named its files in 392 answers.
`698eb23` deleted tables from a later store in 11 refusals of 12. [The journal](second-recording-client.md) lists each other run that failed, and why.

Neither client tried forced removal, failed syncs, moved clocks, the expiry of tokens or certificates, TLS for clients, floods, the limits on siblings,
the cost of repair, upgrades from before format 4 or during a salvage, export, the console or the service unit. Those rest on [the project's own tests](../docs/guarantees.md).
Nor did either make a sender read all of a large store, where the term for reading would be needed.

## The simulation

At `e1e3b1d` all of 40,000 passed, each kind from seed 1: 25,000 random, 5,000 of slow transfers and 10,000 of losses.
So did 25,600 at `698eb23` and 44,800 at `3777c45`, in the same shares.

## What the promises said had failed

No check was known to fail at `3777c45`. One failed at `698eb23`: an older binary [deletes unfinished tables](format-before-sweep.md) from a store that it then refuses, though the runbook said that it changed nothing.
It still does, and the runbook now says so. Since `3777c45` this release leaves a later store as it is.

The [outside check](#the-outside-check) kept every promise at `3777c45`. [All of 44,800 schedules](../docs/testing.md#simulation) passed there, 25,600 at `698eb23`, 40,000 at `e1e3b1d`, and [240,000](fresh-seeds.md#two-in-399360) at `9b468cb`.
[The bound was widened](second-recording-client.md) for a case that failed. Since `a7feda0` that case keeps the old bound, and the added term is narrower.
Before `4ed4848`, a power cut during a state delta could leave a replaced value on one replica for good. `depot verify` finds such a replica.

## Where the guides' rough figures came from

The commit that was measured was not recorded for any of these. The lab's sizes and times were written down in `dbf7dd1`, a schedule's fifth of a second in `e102877`,
and the size of a check's record in `cb6ae75`. The console's 600 members were first pictured in `0e9bcf1`.
The protocol's page gave two cases of convergence with no CPU to spare: 50 members with almost no log, on 14 saturated cores, took [up to 9 rounds](fifty-members-with-no-log.md) at `1f8ca60`, and 600 that shared 32 cores about 13.
