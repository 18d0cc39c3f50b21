# Send a full core's answers together

2027-01-10. In force.

## The problem

With idle cores for the clients, the socket's write was a third of a read's time. Nearly half of that went to waking the client, which had gone back to sleep since the last answer.
nginx answers so quickly that its client never sleeps. [An earlier trial](own-http.md#what-lost) of sending answers together gained nothing, on a host that had no idle core to wake.

## The design

While other calls wait for their turns, a finished answer waits in the scheduler. All go once the first has waited a millisecond, or no call waits, or any other class of work is about to have a turn.
So a member with time to spare holds nothing back. Refusals never wait.

Only a member with one core does this. On three it served 33,000 to 37,000 reads a second against 39,000 to 41,000, and left more of its cores idle. On two the runs were too uneven to tell.

## The figures

One member on one core of a shared EPYC, with 50,000 records of 250 bytes and its folder in memory, so that a sync costs little. The clients had three other cores, on loopback.
Old and new ran in turn, for a second at a time: seven times for reads and five for the rest. Each cell is microseconds of processor for one operation: the median, and the worst in brackets.

| | clients | before | after |
| --- | --- | --- | --- |
| a read, by `wrk` | 64 | 48.0 [51.7] | 42.4 [45.8] |
| a durable save of a new key | 64 | 50.9 [51.6] | 49.5 [52.2] |
| a document's read and patch | 256 | 145 [172] | 112 [140] |
| nginx, returning a constant (one run) | 64 | | 10.9 |
| Valkey's `SET`, with a sync for each (one run) | 64 | | 9.0 |

Saves gain nothing, since a sync already ends many at once. The gain with clients on other machines was not measured, and should be smaller.

In one run each of `depot-lab bench crews`, the crews' median stayed at 2.3 to 2.4 ms. Their p99 went from 8 to 11 ms beside scans, from 6 to 11 before the scans began, and from 259 to 276 beside a hot record.

**A read is now 0.26 of nginx's speed, where it was 0.23, and a save 0.18 of Valkey's. Both miss the target of 0.4.** Four cores against one were measured only [later](#on-an-idle-machine).

## What stands in the way

| a read, by `perf` | share | µs |
| --- | --- | --- |
| the socket's write and two reads | 32% | 13.6 |
| finding the record, with one `pread` | 15% | 6.4 |
| decoding its value | 8% | 3.4 |
| making its item, and passing that up | 11% | 4.7 |
| the token, the session, the tag and the JSON | 14% | 5.9 |
| parsing, turns, the collector and the rest | 20% | 8.5 |

The target allows 27 µs, and the first three rows take 23. It allows a save 22 µs. In a profile of saves the sockets took 22% and `kv.DB.Write` 32%, which are 27 µs before any parsing or signing.

## On an idle machine

The commit and its parent then ran in turn, three times, with 50,000 records in memory and the clients on eight other cores. Each figure is of five seconds.

| thousands a second | before | after |
| --- | --- | --- |
| reads, one core | 14.9; 14.1; 13.0 | 22.6; 21.7; 19.3 |
| reads and patches | 4.8; 4.3; 4.4 | 5.6; 5.0; 5.0 |
| saves | 20.6; 18.8; 14.9 | 18.7; 16.8; 18.5 |
| reads, four cores | 39.5; 37.0; 33.6 | 41.2; 31.0; 35.8 |
| reads and patches, four cores | 13.6; 14.4; 14.0 | 15.8; 12.5; 14.6 |
| saves, four cores | 19.1; 22.2; 20.3 | 21.8; 22.7; 20.7 |

So reads on one core gain a half, and saves nothing. **Four cores give 1.6 times one core's reads, 2.9 times its patches and 1.2 times its saves, which miss the target of 3.4.** nginx and Valkey did not run there.

## Overload

As in [shed-calls.md](shed-calls.md#the-figures), with 50,000 documents, 9,000 connections and 6 s of overload, all of which counts. Capacity was 5,700 to 7,900 edits a second, which is twice what that entry had.

| offered | edits that succeed, of capacity: before | after |
| --- | --- | --- |
| 1.2 times | 62, 78% | 85, 86% |
| 2 times | 58, 63% | 45, 60% |
| 4 times | 9, 9% | 10, 20% |

**The target of 80% is missed at 2 times, and at 4 times the member collapses, before and after.** Clients then time out and connect again, and another token's median edit takes 300 to 470 ms.

A refusal costs about 23 µs, of which the socket's calls are 15, and an edit 140. To keep 80% at 4 times, a refusal may cost a sixteenth of an edit: 9 µs, which is less than nginx's whole answer.
At 2 times these costs would allow 80%. We did not account for all that is lost there. Edits are dearer among 9,000 connections, and the collector took 5 to 10%.

The collapse has a cause of its own. Calls get as long in each round as the last look at the sockets took. Once refusals need over half of the core, each round is longer than the last, and calls wait in the kernel where no backlog counts them.

| tried, one run each | at 4 times | 4,000 clients that call again at once |
| --- | --- | --- |
| nothing | 9% | 2,890 edits a second |
| refusals leave together too | 11% | not run |
| and calls get at most 15 ms of a round | 4%, at a higher capacity | not run |
| [and at most 2 ms](paths/refusals-before-calls.patch) | 27%, steadily, and another token's median is 12 ms | 947 |

The last ends the collapse, but starves the calls when refused clients do not pause. It was left out. With it, a pause for a connection that calls again straight after a refusal might serve both cases. That has not been built.
