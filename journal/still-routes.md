# Keep routes still while edits queue all around

2027-01-05. In force.

## The problem

With their usual 16 neighbours, 600 members overload 32 cores, and one `storm` [had not converged](results-of-version-1.md#with-the-members-defaults-600-no-longer-fit-on-32-cores) when we stopped it, 110 s after its load.
Replicas must converge once writes stop, overloaded or not, so we ran it again and waited. It converged about 110 s after the load was due to end, with nothing lost. Some of that time the crews were still working through their queues.

But the members made their own overload worse. Each received 28,000 edits twice, of 37,000. One spent 56% of its CPU in the live lane's reading of the log, from the disk.

A starved member misses its heartbeats. Its neighbours then route around it, and back when it speaks. Each change is a new subscription, for which a neighbour reads its log again and sends what is already on its way.
A link's *delay* was already ignored while edits queue all around. Its silence was not, and nor was its peer's load.

## Options

`depot-lab bench storm --seed 1 --duration 30s --serve=--neighbours=0 --serve=--linger=0`, with counters patched in. The counts are for a member, and the first 600 subscriptions are needed.

| while edits queue all around | converged, after the load was due to end | subscriptions | links judged silent meanwhile |
| --- | --- | --- | --- |
| as it was | about 110 s; not by 43 s | not counted; 21,400 | 53 |
| only a silence of three rounds counts | 73 s; not by 43 s | 27,700; 15,100 | 9; 5 |
| **and slow links and overloaded relays stay as they were judged** (`f887070`) | 16 s; 40 s | 7,700; 15,000 | 0; 1 |

The evidence is thin: two runs each, and the host took between 2 and 36 s of CPU from them. With 100 members on four cores of a very busy machine, the second option cut subscriptions from 3,900 to 1,100.
When that machine was less busy, two runs of each showed no difference. We kept the third because it only completes a rule that was there, and does nothing in a cluster that keeps up.

## Still open

Routes still change ten to twenty-five times for each member in such a run, since the judgement that edits are queueing lapses after three rounds. A longer memory might cure that, but would also put off repairs, and was not tried.
In the better run p99 was 16 s. So the lab still gives crowded members 8 neighbours.
