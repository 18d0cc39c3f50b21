# What still slows a return

2027-01-10. In force.

**The question.** Which of a return's targets are met, and what stands in the way of the others? The figures for 600 members are from before [the indexes took a state delta as edits](a-state-delta-as-edits.md), and before [the cures of that run](a-holder-reads-ahead.md).
[The release's run](where-the-time-goes-in-4-0.md) has later ones. The others are one run each, on four cores of a machine that others were using.

| the last member is current after | must | measured | at what size | verdict |
| --- | --- | --- | --- | --- |
| 20 s down | 10 s | 48 s; half in 14 | 600 members, 40 million documents | **missed** |
| a cut of 90 s | 20 s | 88 s; half in 25 | the same | **missed** |
| a cut of 300 s | 58 s | | | not run |
| halves, split for 80 s, past their logs | 45 s | not in 100 s | the same | **missed**, and not run since |
| one member, cut off for 45 s, past the logs | | 11.8 s | 20 million documents, three indexes, 15,000 edits a second | |
| every record changed | 800 s for 40 million | 95 s for 5 million | three indexes, 12,000 edits a second, 100 Mbit/s | not run at full size |
| a region behind one trunk | 45 s | 25 s | 4 of 12 members, 500,000 documents, a trunk of 10 Mbit/s | met at that size |
| a third of the members each alone | 45 s | not in 30 s; equal 14 s after the load | 3 of 9 members, 100,000 documents | **not shown** |
| p99 among members that stayed linked | 1 s | 8 to 11 s | the trunk's run | **missed** |
| a depot's offline edits leave by one copy | | 11,000 a second, to about eight neighbours | the model, 60 members | **not built** |

## The limit is the core, and not the line

**A replay** ran at 100,000 to 190,000 edits a second at most of the twelve members that had been cut off, with their cores 72 to 94% busy and almost never idle. That is about 7 µs an edit, and 50 to 95 Mbit/s.
The two slowest had only 50 to 65% of a core, since their hosts and interrupts took the rest. They applied 32,000 to 80,000 a second, of which the load is 25,000.
To be current in 20 s a member needs 137,000 a second from the first moment. After a kill, the start itself took about 6 s: a quarter of the first ten seconds' profiles is the log's replay into the store.

**A state delta** costs by the changed record, and more where those are far apart.

| µs for each changed document | one in 33 of 20 million | on the cluster, one in 40 of 40 million |
| --- | --- | --- |
| the sender's pass | 7 | not profiled |
| staging | 4 | about 16 |
| three indexes' copies | 8 | not run |

At one key in forty, the join reads most blocks of the store, and each copy most blocks of its rows. A member of the cluster has about half of a core to spare.
So we estimate 45 s for a million documents with no index, and 90 to 100 s with three, where the line needs 7. With the default log of 8 GiB such a gap is replayed, and a state delta comes only after about an hour, when most records have changed.

**With every record changed** the asker took 17 µs for each, at 88% of its core, and used 40% of its line. At that pace 40 million would take 760 s, with half of the full load. It received 88 bytes for each record.
Its folder peaked at 463 bytes a record. The sender's went from 224 to 279.

**Queries wait at the install,** while the copies follow the edits that came meanwhile: for 1.8 s after a state delta of 10 s, and 4.7 s after one of 87.

## The other rows

**Members that stayed linked** are live only [until the first of them installs](live-during-a-state-delta.md). In the trunk's run seven of the eight installed within a second of each other. The busiest, whose share of the cores was full, took 11 s longer.
Each side's state delta crossed the trunk once. With the live edits of 40 s, it carried 38 MB.

**Members that each worked alone** cost the others one state delta each, in turn, if their own logs have lost their edits. With logs of 1 MiB the nine took 29 in all, on cores that were full.
A lone depot's edits are a few hundredths of the load, so a log of the default size holds them, and the others replay those. We did not run that.

**Offline edits** are held to 11,000 a second, since [every member must apply and relay them](backlogs-once.md) beside the load. In the model an hour of one depot's edits were everywhere after 15.5 s, and ten minutes' after 6.6.
The pace is the limit, so one copy would spare only that depot's uplink.

## Not built

| option | what it would gain | why not |
| --- | --- | --- |
| Stage a key without reading its record, if the sender's has no `Gone` | Over half of staging | The join's removals would rest on `Gone`, which only contexts do now. The list of conflicts needs the record too. |
| Install first, and let the indexes follow | The records would be current in half the time | Queries would be refused for longer than that saves. |
| Install in step | The p99 among linked members | Every member would wait for the slowest. |
