# Do the work that can wait only in lulls

2027-01-10. In force.

**The problem.** Among 600 members with 40 million documents and three indexes, fifteen lost 40 to 58% of their cores to their hosts, and showed edits up to seconds late.
Yet a quarter of their time still went on work that could wait: the indexes 11%, flushes 9%, compaction 3% and sorting 1%.

[The sign of starvation](a-starved-member.md#the-sign) has two faults there. It needs edits to be 300 ms late already, and ends as soon as they are not, so a slow member hovers at just the delay that is the target.
And until then each task has its share of the clock's time. A host that takes the core takes the tasks' rests with it, so every task is due whenever the core comes back.

## The options

| option | |
| --- | --- |
| call edits late sooner, against the member's usual delay | needs a threshold above lost packets and below the target, and a quicker measure of idle time than the kernel's hundredths of a second. Not built |
| a thread of low priority | it could be kept waiting while it holds Go's one processor |
| no turn while a link waits for one | what the index had. A link takes a turn only after 8 KiB without a wait, and a member that is a little short of time has none that does |
| **a slice only after a look at the sockets that has brought no edits** | chosen. It needs no clock but the member's own, and acts within a slice |

Each task keeps its rests. After one it waits for a lull, and the most urgent goes first. It waits no longer than leaves it the share that it would have at a starved member, so every deadline is as it was.
Calls do not end a lull: a core that clients fill still gives the tasks their least shares. Repairs, and flushes that somebody waits for, wait for none.

The older sign stays. It still stops an index's build and the census, and is all that a member with three cores or more has for its flushes.

## What it gave

`bench feed --documents --indexes 3 --members 29 --frames 1200 --outlets 27 --own-rate 42 --serve=--linger=23ms --records 2000000 --disorder 60ms --settle 0` ran in turn on a crowded machine.

| p99 until shown, ms | before | after |
| --- | --- | --- |
| `--steal 0.75 --steal-spell 3s` | 583; 1,134 | 255; 12,629 |
| `--steal 0.8 --steal-spell 3s` | 705 | 864 |
| `--steal 0.7` | 1,976 | 1,254 |

The run of 12,629 was late between the spells too, with two thirds of the member's core idle, and its fill took twice as long as usual. So the feeder was short of time.
With 0.8 and 0.7 the member had less than the work that cannot wait needs, for some of the time.

**Our mistake.** `--steal` had gone by the clock, and Go kept its thread waiting, so 0.857 had left the member a fifth of a core and not a seventh. It now goes by the thread's own time. Earlier figures for a seventh flatter.

## With a true seventh of a core

After [the other changes](what-a-slow-member-spends.md) and those to the links, that benchmark with `--steal 0.857` applied 21,300 edits a second of 25,000, at 6.7 µs each. It was 3.0 s late at p99 after 20 s, and falling behind. **So the target of 1 s is missed:** a seventh allows 5.7 µs.
Work that can wait was 4% of its time. Links and delivery were 43%, 42 saves a second and their reads 18%, relaying 8%, the log 8% and one watch 6%. With a fifth of the core, in spells of 3 s, it was 2.8 s late while the machine's own host was busy too.

Two more things now wait at a starved member.

| change | why | what it gave |
| --- | --- | --- |
| Its syncs come 40 ms apart | A real member on a slow host made 49 a second, which took 6% of its time | 7.4% to 5.7%, in one pair on a real disk whose two runs differed by far more than that. By arithmetic it halves the real member's |
| It sorts no keys ahead | A run takes several slices, once a second | at most the 1.6% that this took. It was not timed |
