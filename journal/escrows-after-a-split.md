# Ask each author once about the escrows that a split leaves

2027-01-10. In force.

**The problem.** After a split that outlasted their logs, 564 of 600 members said `hashes_awaited`, though every member was in reach. Half of those that ended did so 340 s after the heal, and 122 had not after ten minutes.
In the first half minute, handshakes took 5 to 24% of the cores that we profiled, while the state delta needed them.

An escrow is right after such a split (R32), since no log can join the two sides' heads. But it should go within seconds.

- Each link across the cut shows other heads, so one escrow had 886 gaps, and a member had two to four escrows.
- Each gap was asked about by itself, and one at a time.
- Each question went both by a call and along the route, which is three handshakes.
- The condition named any escrow that existed after a poll, even one that was made during it.

## The change

| | before | now |
| --- | --- | --- |
| questions, for 300 origins with 7 gaps each | 2,100 | 300 |
| handshakes for each | 3 | 1 |
| at once | 1 | 8 |
| the time of all, at four round trips of 64 ms each, s | 540 | 10 |

These are counts. **We have not run it among 600.** One call has all of an origin's heads, from every escrow, and a gap closes if its author has both of its own. The route is tried only once the call has failed, or has taken a round.
Whatever the author does not confirm goes to all the keepers, as before. The condition now names only an escrow that has been asked about in vain.

| not chosen | |
| --- | --- |
| Ask nothing until the state delta is installed | A fork would spread for that much longer, and the calls now cost under 2 s of a core. |
| Ask a neighbour about every origin at once | It keeps the hashes of only two others. |
