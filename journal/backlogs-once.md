# Take a group's backlog once, and hedge at no silent link

2027-01-08. In force.

**The problem.** Among 600 real members, p99 was [907 ms in the seconds after a fault](hollin-for-version-1.md), and 449 otherwise. Returning depots' offline edits doubled a slow member's intake.
[The model](../docs/testing.md#the-fleet-model) had not shown that, since it cut members off singly and briefly. Real ones were cut off four at a time, for minutes, and overwrote each other's edits meanwhile. With `--together` and `--backlog` it shows the same.

## What was wrong

1. **A neighbour asked for the peer's own edits alone.** That stream stopped at the first which depended on another of the group. It then asked for the whole group's, while the live lane brought three quarters of them too.
2. **Edits that waited were hedged at the returning peer,** which pushed a whole backlog at once. Its neighbours relayed that at the same speed.
3. **Each neighbour had its own pace,** from what it lacked when its link came up. Members below a slower one fell behind, and hedged.
4. **Two links that fell silent together were hedged at each other.** This is the start of a cut, and not its end. Those edits waited 750 ms for the routes to change.

Now a link's first summary fixes the group and its edits. They come as one stream, at a rate that every neighbour works out alike, and the live lane leaves them out. No hedge goes to a peer with a backlog, or to a link that is half way to silent.

## Figures

Each is one run of the model at 25,000 edits a second.

| 140 members on rings, and a group of four with 30,000 edits | before | with 1 to 3 cured |
| --- | --- | --- |
| p99 of the worst second | 927 ms | 505 ms |
| the most that a member took in during one second | 89,000 | 45,000 |
| received twice, over 20 s | 3.7% | 0.7% |
| offline edits everywhere | 5.0 s | 7.4 s |

Curing 4 by itself took the p99 of the three seconds around a cut from 976 ms to 304, and from 387 to 283 with another seed.

| 600 members, in the [setting with faults](two-hops.md#the-designs) | p99 of the 17 s | most in a second | twice | offline edits everywhere |
| --- | --- | --- | --- | --- |
| rings, as they were | 2,288 ms | 112,000 | 13.7% | 6.5 s |
| rings, with all four cured | 459 ms | 74,000 | 3.2% | 7.2 s |
| a plane, where a backlog's routes began at ten hops, and so were narrow at once | 303 ms | 54,000 | 3.1% | 7.4 s |
| **a plane, where each member narrows them when it sees the rate** | 361 ms | 62,000 | 4.1% | 8.3 s |

We took the last, since imports need that rule anyway, and one rule is enough. A narrow tree is slower than the edits that depend on it, so at first they were always hedged, and 32% of a backlog came twice.
Waiting three times as long for a heavy stream left 16%. **So some of a backlog still comes twice.**

The edits that a group makes while its backlog is under way came in one burst at the end. Extending the backlog once took the peak from 54,000 to 38,000, among 60 members.

A backlog of about 105,000 edits in six rounds filled its relays' lines, and p99 was 750 ms for two seconds. So in a large cluster it comes at 11,000 a second at most.
**A backlog of over about 95,000 edits therefore misses the target of 10 s.** The busiest depot makes 90,000 in five minutes.
One of about 150,000, among 310 members, took 17 s. A third of it came twice, and the worst second had a p99 of 622 ms.

## Two slow agreements

[The recorder](../docs/testing.md#the-recorder) has rounds of 100 ms, and allows 20 for agreement. [A later entry](twenty-rounds.md) traces and cures most of this.

**Seed 880026955 took 22 rounds with release 1.1, and we could not repeat that.** Its record and its faults were not kept. That release with `plain` and `known` faults took at most 4, in 25 surveys. Today's code took at most 14, in 45.
In one that took 10, the logs of 16 KiB held no gap, and several members each had edits that the rest lacked. A member takes one state delta at a time, and each took two or three rounds, since a round is only three round trips.
The floors of the timeouts for calls are 5 and 10 such rounds. That could add up to 22, but it is a guess. On fake time, 600 random runs like it took at most 15 rounds of 100 ms, and 300 took at most 4 rounds of a second.

**Seed 794320880 took 203 rounds under overload.** With `--faults plain,expire,resync`, on a seventh of one core, it took 414. One member needed a full resync of 122 kB.
It left nine senders in 35 s as hung or slow, though all were starved alike, and the tenth took 13 s. So [our earlier guess](check-of-the-new-core.md), that members kept expiring each other, was not the cause here. The bound assumes CPU to spare.
