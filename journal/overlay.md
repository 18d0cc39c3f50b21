# Link members by hashed rings, and route by distance vectors

2027-01-04. In force, but from 57 members [a plane](two-hops.md) has replaced the rings.

**Problem.** Each of 600 members must receive each edit once, at 25,000 a second, over a 100 Mbit/s link. At about
110 bytes an edit that is 22 Mbit/s, so there is room for no duplicates and no hub. When a member dies, everything that
came through it must come another way within a second or two.

## Who are neighbours

Four hashed rings, and the member on either side in each. Every member computes the same answer from the roster, each
ring alone is connected, and a new member changes about eight links. A seeded random regular graph has the same
diameter but is reshuffled whole by any change of members. A full mesh would be 600 sockets, each with a frame for one
or two edits. [Another entry](linger-and-neighbours.md) measures the degree.

## Who is upstream

| | mends after a death in | trouble |
| --- | --- | --- |
| flooding, and dropping duplicates | no time | 8 times the bytes: 176 Mbit/s |
| shortest paths computed from the roster | never, alone | some member is always away, and nobody knows which links are down |
| epidemic broadcast trees: switch to whoever turns out to be ahead | 1 to 2 rounds for each level | needs a first flood, and trees only get deeper as they are mended |
| **distance vectors** | a few round trips | counts to infinity when a member is really gone |

Only the last was built. The plan was the third, and it survives as the safety net: a node that stays behind a
neighbour pulls the gap from it. Distance vectors cost one byte for each member on each link, and give three more
things for nothing: a returning member's trees are the shortest again at once, any extra link is used as soon as it is
up, and every node knows who is unreachable, which is what status shows and whom the search for strangers tries.

Counting to infinity ends at 32 hops, and moves only subscriptions to a member that is making no edits.

## Wrong guesses

**That a silent link should lose its routes, and a node with none should look for strangers at once.** With 600 members
on one saturated machine every link fell silent together, each member dialled 51 strangers a round, and connections
went from 2,500 to 12,000 in 8 s. The handshakes took what CPU was left. Now trouble only adds three hops to a route,
a slow link is not redialled, and the search doubles from one try, and only once the links have closed.

**That being behind a neighbour always means a missing push.** On real machines the slowest member was behind because
it was slow. It started replays beside the pushes that it could not keep up with, and received 459 MB where the others
received 245. Links now measure their own queueing delay. A member that finds most of its links late starts no replay,
and lengthens the routes through itself, which sheds its relaying. See [the runs on real machines](real-machines.md).
