# Stop the roster at 1,024 members, and serve more sites as edges

2027-01-09. In force.

**The problem.** Fleets of up to 10,000 sites are common. This is what would break first if each were a member.

This is reasoning, not measurement. The roster refuses more than 1,024 members today.

1. **The edit rate,** if it grows with the depots. Every depot applies every edit, so 400,000 a second would need
   about 350 Mbit/s and several cores at each. Only replicating part of the data at each depot escapes that.
2. **Reports,** at the same rate. Every member holds every member's clock, which is quadratic: 10,000 reports of 110 kB is
   1.1 GB, and the interval would be 17 minutes. They would have to be summed up along a tree.
3. **The slowest machine.** The figure is a maximum over all replicas, so it gets worse with their number even if each is as good.

The overlay would gain only a hop or two.

**The decision.** The limit stays. Edges are in no clock or report, and hold only their own prefixes, so they escape the first two.
