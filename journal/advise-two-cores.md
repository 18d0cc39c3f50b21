# Advise two cores, after the miss on 300 machines

2027-01-04. Replaced by [the run of 600 members](six-hundred-members.md), which met the target with one core each.

In this entry, a *chore* is a background task.

**Problem.** `hollin` had met its 2 s on 200 machines. On 300, at `f567190`, p99 was 3.6 s. [The figures](results-before-version-1.md#on-300) are of one run, and nothing was changed after it.

## What the run shows

- **Members used 42% of a core** at the median in the first two minutes, against 27% in both of the last runs on 200. The whole spread had moved: a tenth were under 34%, against 21 and 22%.
- **Compaction added 17 points,** and the median edit went from 250 to 490 ms, though p99 stayed under 0.8 s. The load and the network's tunnel share that core.
- **The tail began at the heal** of the five-minute absences, at 350 s, and lasted while members caught up. The slowest member of all, d259, was sending a state delta. Its saves took 10.7 s at p99, and it
  gave up 4,227 edits. So slowing repair [by up to half](repair-gives-way.md) is not enough on a core that is already full.
- In most ten-second spans of the tail the worst edit was late at the median member too. So it was late in leaving its depot, or waited for one that was, and did not merely meet one slow receiver.
- The thirty killed members were down for 20 s. The fifteen that we listed needed from half a minute to four more to be level again.
- One thing worked: the state deltas began 12 to 42 s after the heal, where [searching other logs](stop-searching-logs.md#when-to-stop-searching) had taken 85 to 125 s.

## Was it the code?

There had been more speed work since the runs on 200. So the two versions took turns on another 60 machines, with 40 million records and 25,000 edits a second. Each figure is the mean over the
machines of 30 s, before any compaction.

| % of a core | first | second | third |
| --- | --- | --- | --- |
| `13ccf64` | 38.1 | 37.8 | 38.4 |
| `9b468cb` | 35.4 | 36.8 | 37.3 |

So the steady work is no dearer than it was, at that size. A whole run of `9b468cb` on those 60, with compaction, a five-minute absence and a tenth killed, had a p99 of 454 ms. That leaves slower machines, or a cost that grows with the members, or how several catch-ups at once behave, and **we cannot say which**. We suspect the machines,
since the slowest of the 200 matched the median of the 300. We should have timed a fixed piece of work on each; filling the replica is one, and we did not keep its time.

**Since then** one real member has been fed 25,000 edits a second by stand-ins for a whole cluster (`BenchmarkMembers`, three runs each, at `4032750`). An edit cost 8.9 to 9.5 µs with 60 members,
9.7 to 10.2 with 200, 9.1 to 9.4 with 300, and 9.3 to 11.2 with 600. It has no clients, loss or changes of route, but it leaves the machines as the likely cause.

**It is not the steady cost of more members.** In `BenchmarkMembers` (`4032750`) one real process takes 25,000 edits a second from eight neighbours that stand in for the rest, and relays them, with parking, clocks and reports.
It has no clients, no loss and no change of route. Three runs of 20 s each, on a shared machine:

| members | 60 | 200 | 300 | 600 |
| --- | --- | --- | --- | --- |
| µs an edit | 8.9 to 9.5 | 9.7 to 10.2 | 9.1 to 9.4 | 9.3 to 11.2 |

## What to try next

The first two of these became [one rule for all chores](one-cpu-budget.md).

| option | what is known |
| --- | --- |
| A sender whose own saves queue stops its state delta, and the asker waits | Not built. The catch-up is then unbounded on a full core. |
| Put off compaction while sending or catching up | Not built. It frees about 17 points, for disk. |
| Two cores at each depot | What [we advise](results-before-version-1.md#what-one-depot-needs), but not what the target asks. |

**Wrong guess.** From the 200 we wrote that 600 would give 0.6 to 1.2 s. That took the hosts' speed for a constant.
