# Put a link to a stranger on trial before routing by it

2027-01-04. In force.

This was the third of [three stalls on 200 machines](shed-relaying.md), where its figures are: a member that came back became a hub.

The worst stall of the second run was a restarted member that sent 105 Mbit/s and received nothing for seconds. We guessed that replays had
filled its link, and wrote [shedding](shed-relaying.md). Logging each link's bytes and delay in the third run showed five returning members with **18 to 24 links**, and we infer that this one had too. Members call
strangers that they have no route to, so all who had lost a neighbour had been calling the absent ones, and those calls all went through on its return. The
extra links stayed for 60 rounds, and made it the shortest way between much of the cluster just as it was least fit for that.

| option | |
| --- | --- |
| Accept fewer strangers | A member whose neighbours are all gone depends on being accepted. Not built. |
| Count such a link as five hops, always | Routes end at 32 hops, so a cluster held together by a chain of them would lose its reports. Written, and changed before it ran. |
| **Count a route by it as six hops at least for ten rounds, and close it after two if its peer is nearer another way** | A link that is needed survives, and then counts as one hop. Until `1f8ca60` it added five, which [slowed a chain of them](review-of-speed-work.md). |

In a story with 40 members, one that returned kept 18 links before the change, and has 8 after four rounds now.
