# Stretch the linger when a member is starved of CPU

2027-01-04. Withdrawn: it served only the latency targets of `wide`, which [no depot resembles](stand-ins.md), and was deleted in `0edcb68`. Clocks are still abridged.

In this entry, a *chore* is a background task; *starved* means overloaded.

**The problem.** `depot-lab bench wide` has 600 members take 1,000 edits a second each on 32 cores. After the lab's share that
leaves about 4% of a core for each, and a machine that is nearly full queues badly. At `first-working` the replicas did not
converge within 20 s of the load's end, in three runs of three.

**Where the time went.** At 200 members, each took 9.2% of a core. Applying edits was an eighth of that. The rest was waking:
about 200 frames a second each way, of five edits each, with cold caches every time; a sync for each event of a watch; and Go's monitor thread.

## What was tried

Single runs of 20 to 30 s at 600 members, on a machine that others were using. They show direction, and no more.

| | CPU of a member | p99 | peak resident | what else |
| --- | --- | --- | --- | --- |
| a fixed linger of 150 ms | 4.0% | 9.2 s | 186 MiB | about 550 processes were always waiting for the disk |
| and reads once a tick | 4.1% | no end | 256 MiB | others took 27% of the machine; 44% of edits came twice |
| and the stretch, abridged clocks, [one encoder](one-encoder-for-all-links.md) and [timer slack](timer-slack.md) | 4.1% | 3.5 s | 76 MiB | hardly any waited for the disk |
| and S2, and own edits at once | | did not converge | | others took 12%; about a fifth of the machine went on changing routes |
| and still routes | 3.7% | 9.0 s | 88 MiB | others took 4%, and the host up to 5% more; no route changes in the profile |

## Where that left it: the latency targets were missed

Three runs each, on a 32-core virtual machine that ran nothing else. Nothing was lost in any. [Later work on syncs](fewer-syncs.md) met some of them, and
[the record of results](results-before-version-1.md) has those runs.

| `depot-lab bench` | commit | result | cores busy |
| --- | --- | --- | --- |
| `wide` | b8af2a4 | p99 3.2, 4.3 and 2.9 s; 68 to 73 MiB; no edit failed | 25 |
| `wide` | 33bb403 | p99 3.1, 2.7 and 2.7 s; 0.59 kB/s idle | 25 to 26 |
| `wide --dir /dev/shm`, one run | b8af2a4 | p99 664 ms; 73 MiB | 26.5 |
| `wide --members 1000 --rate 500` | 39ea713 | p99 9.4, 4.2 and 5.7 s; 67 to 82 MiB | 26 |
| `split-kill` | 33bb403 | worst round 3.4, 3.2 and 3.5 s, where normal was 2.3, 1.8 and 2.2 | 24 to 25 |
| `split` | 39ea713 | identical 31.6, 31.8 and 33.4 rounds beyond transfer | 22 |
| `storm` | 33bb403 | overloaded once the storm began: 8,494, 4,427 and 4,413 edits failed | 27 to 28 |

**The shared disk now looks like the limit of `wide`.** On it a save takes 200 to 280 ms at the median, while a fifth of the cores are idle. With the folders
in memory it took 4 ms, for the same CPU, and p99 was under a second. That is one run, and it does not say whether the device or the
file system's locks are at fault; the first wrong guess below suggests the locks.

`storm` ends with every member at about 5% of a core, which is all there is. Its siblings flatten near 250, but edits are being given up
by then, so that shows nothing. In `split` and with 1,000 members the lab ran out of descriptors and refused calls, which may have added to both.
Ten thousand restarts among 600 members had not finished after four minutes, when the run was stopped.

## What was kept

**The linger stretches when ticks come late.** A fixed long linger would slow real depots, which have CPU to spare at this load.
So a member measures how late its own timer fires, and lingers 50 times the excess over 2 ms, up to 150 ms. It never lingers longer than
it takes to fill a frame, so above about 9,000 edits/s nothing changes. It eases over half a minute, because the stretch is what keeps the ticks on time.

**While stretched, it is the reads that wait.** `SO_RCVLOWAT` keeps small arrivals from waking the process, and all links are read at one tick.
Writers follow 4 ms later, so relaying needs no second wait, and a watch needs one sync for the whole tick. A backlog of 16 KiB still wakes
the reader at once. Frames go in S2: compressing fell from 11% of the machine to 2%, and bytes rose from 136 an edit to 181.

**Members that starve together keep their routes.** Steering round a slow member is right when it is the only one. When all are slow,
each change of route costs 600 distances on eight links, which makes more members slow. That was one cause of collapse. A member now says when it is
starved, and a starved one excuses a starved peer.

**Clocks are abridged.** An origin is eight bytes that do not compress, and a report names up to 600. A link now spells each out once,
and an entry takes two bytes.

**Chores are staggered.** Members that start together would all report in the same second of each minute. And since all take the same edits,
all filled their memtables together: flushes were 16% of the machine in one profile. Each member now has a phase. The first way to stagger flushes
(c9fb539) varied the memtables' size, which also changes the cost of a large store, and broke a story that counts on when a flush falls.
One early flush replaced it. Neither was measured alone. [More were found later](stagger-background-work.md).

**The watermark is worked out ten times in each interval of reports.** It reads every entry of every report, which each round was 3.6% of the machine at 1,000 members (`818aaf7`). It is [rarer now](stagger-background-work.md).

**A call into a cut holds one of the lab's descriptors, and a call that finds none waits.** Six members that were cut off kept about 2,500 calls open among 1,000, each counted as two.

## Wrong guesses

- *The disk is the limit.* Six hundred threads made 12,000 synced appends a second on it, and in one run whose syncs took 3 s it was a fifth busy.
  We then blamed locks that the files share; it was [the kernel's limit on writes in flight](fewer-syncs.md). Writing over zeroed files gave 17,000, and was not built.
- *The shaper is the limit.* The whole lab took 7 to 8% of the machine.
- *A starved member should allow 40 times its own lateness before it blames a link.* Routes still stormed. It needs to know about its peer.
- The first stretched writer never looked at its context, and spun until its next ping after every closed link. Simulated timers are never
  late, so no schedule reached that code until the stretch was forced on by hand.

## What is left

The profile is flat: the memtable, flushes, first touches of memory, the log's sync and HTTP take 7 to 11% of the machine each. A sixth of a second in
flight and five waits of up to 150 ms leave almost nothing of one second for queueing, and the aim of 400 ms is out of reach on this many cores.
Of the resident memory, 25 MiB is the program's own file, which all the members share.
