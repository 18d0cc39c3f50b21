# Avoid as a relay a neighbour that keeps failing

2027-01-10. In force.

## The problem

Four of sixteen members lost their lines every few seconds, and the p99 of edits among the other twelve rose from 65 ms to 680.

A story on fake time showed the same, and its list of slow edits showed why. Every one was made just after a member went down, and had been routed through it. A link is judged quiet only after two and a half heartbeats, and hedges need 200 batches a second.
The routes then went back through that member as soon as it was live again. Its returns, and the edits that it brought, cost the others nothing.

## The design

A neighbour that fails twice within 60 rounds counts six more hops as a relay, until it has not failed for that long. Its own edits still come by its link.

- **One failure changes nothing.** After a split, half of each member's neighbours have failed once, and the shortest routes are wanted at once.
- A link that stutters within a round and a half of being quiet has failed only once. Without that rule, some single cuts counted twice.
- Silences do not count while edits queue all around. If over two thirds of a member's neighbours flap, the trouble is its own, and it avoids none.

## The figures

`TestMembersThatKeepComingAndGoingHardlyDelayTheOthers`, with 100 edits a second, and times to the next 10 ms. With no fault the p99 is 12 ms.

| each line is | p99 before, ms | now, after each member's second failure; four runs |
| --- | --- | --- |
| 3 s down and 3 s up | 744 | 12 to 22 |
| 6 s down and 3 s up | 688, for 8 s and 2 s | 12 to 22 |

**The first two failures of each member still cost up to 0.8 s,** for the edits that it relays. Over the first 36 s the p99 was therefore 530 and 574 ms.
A quicker heartbeat would shorten that, and would cost every idle link. We did not try it.
