# Late failures of the replica's models, and of a benchmark's verdict

2027-01-08. In force.

The models that drive real replicas draw their origins at random, so a saved failure repeats only in some plays: 1 in 4 to 1 in 20 here.
Four failures looked like wrong answers. Each was traced by printing every batch, clock and context of a failing play.

| what failed | cause | change |
| --- | --- | --- |
| A depot "shows what has been replaced", among retired origins | The test sweeps an origin before its retirement is stable, which the product never does. The oracle then forgot that the origin's edits were stable, though the delivery of a retirement makes them so | `place` counts the ends of delivered retirements as stable |
| A context was refused "wrongly" | The refusal was right. The test then compared a clock without swept origins to one with them | It compares whole clocks |
| A document "lost an update", about once in 8,000 histories | A patch drops a version that has nothing left, and does not wait for the stable edit that emptied it. A depot that lacks that edit loses the replaced field early. R11 sends such a depot no batch, but the model does | The oracle allows it, for what the lacked edit replaced and nothing else. Two traces, made apart, came to the same rule |
| `bench hollin` ended with equal contents and different clocks | A baseline follows the load by up to 60 rounds, and members were audited before and after it | Local benchmarks digest again until all are at one clock. Across machines, the quiet time is 70 s where it was 20 |

For the third, the product could instead cut such a version and leave it to the next collapse. That costs a stored version for each such patch, to serve a state that the protocol does not reach.

The first guess for the fourth was that the members had not settled. Digesting again in the common path changed nothing, since `bench hollin` has a path of its own.
