# Refuse at once a call that would wait too long

2027-01-10. In force.

## The problem

Offered 1.2 to 4 times its capacity by clients that give up after a second, a member completed no edit at all. [The lobby](lobby.md) holds every call until its turn, so the queue grew until each caller had left before it was answered. The member then spent a fifth of its core on their new connections. It often stayed so after the load fell to 0.7 of its capacity.

## The design

The scheduler measures how fast its queue of calls moves, in windows of 50 ms, and so predicts a new call's wait from the calls that are ahead of it. Tokens take turns, so a crew beside a script has few ahead. Under 256 are no backlog, whatever the host's pauses.

- A read that would wait 200 ms is refused on arrival, and any other call at 600 ms ([now 300](#a-flood-of-writes-alone)). An edit is a read and a write, so refusing the read wastes nothing.
- A plain `GET` gets a prepared answer, without `net/http`, and keeps its connection. Any request that might have a body goes through `net/http`, which alone judges framing.

## The figures

One member on one core of an idle EPYC, 100,000 documents, 9,000 connections, 15 s of overload. Capacity was measured just before, on 256 connections, at 2,900 to 4,000 edits a second. Three runs of each, in turn.

| offered | edits that succeed, of capacity: before, after the first 3 s | now | p99 of another token's edits, ms: before | now |
| --- | --- | --- | --- | --- |
| 1.2 times | 0 | 76, 80, 81% | 42 to 67 | 52 to 75 |
| 2 times | 0 | 74, 77, 79% | 102 to 371 | 70 to 98 |
| 4 times | 0 | 62, 63, 63% | 94 to 203 | 110 to 134 |

**The target of 80% is missed at 2 and 4 times.** At 4 times, refusals take a third of the core, and nearly all of that is the socket's read and write. With three refusals for each edit, 80% would need them to cost under a fifteenth of an edit. Cheaper calls will make that harder, and not easier.

## The other options

| option | result |
| --- | --- |
| Serve the newest first, and drop a call that has waited 500 ms | An earlier trial kept half of the capacity. Each dropped caller connects again. |
| Refuse by the age of the oldest call | Not built. At 4 times the load, 250 ms of arrivals are a second of work before the first refusal. |
| Refuse beyond a fixed length | Not built. A length that suits dear calls refuses a program with a thousand patient connections and a wait of 70 ms. |

## Again, with cheaper calls

One run each on a machine with a load of 100, with 12 s of overload. The new build has [its own HTTP](own-http.md), and [a queue for each token's writes](hot-record-bursts.md).

| offered | edits that succeed, of capacity: as above | now | calls that timed out: as above | now |
| --- | --- | --- | --- | --- |
| 1.2 times | 74% | 90% | 767 | 0 |
| 2 times | 65% | 66% | 0 | 0 |
| 4 times | 25% | 69% | 9,852 | 422 |

**80% is still missed at 2 and 4 times.** At 4 times, the refusals' writes took 18% of the core, their reads 7%, and all else about them 3%.

## A flood of writes alone

Saves with no read before them still collapsed, which `depot-lab bench crews calls --give-up 1s` showed. Each refusal closed its connection, and a write that was let in after a wait of 600 ms was seldom answered within the second.
A small write that is shed now keeps its connection, gets a prepared answer, and is shed from 300 ms.

| offered, 6,000 connections, one run | saves that succeed, of capacity: before | with the connection kept | and shed from 200 ms |
| --- | --- | --- | --- |
| 1.2 times | not run | not run | 66% |
| 2 times | 3 to 5% | 7% | 35% |
| 4 times | not run | not run | 14% |

We kept 300 ms, so that reads are still refused first. That gave 108% and 89% at 1.2 and 2 times, in one run whose capacity was low for a busy disk, so it flatters. **This is not shown to be cured.** Refusing such a save costs about half of making it, so at twice the capacity the refusals alone could fill the core.

While other work took a quarter to a half of the member's core, edits at twice the capacity did worse and varied widely: 35, 69 and 112% succeeded with 300 ms, and 43 and 49% with 600.
