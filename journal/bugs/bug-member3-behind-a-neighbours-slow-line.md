# Member3: No `Depot-Behind` beyond a neighbour's slow line

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes in the area of networks and membership.

**How it showed.** Hull could reach only Selby, whose lines to the other three were slower than their writes. Hull's answers were 60 rounds old with no `Depot-Behind`, while Selby sent it. Release 2.0 sends none there either.

**Cause.** `Core.majorityHeardAt` credits every member behind a link with the time of that link's last message, and the arrears count only what a neighbour already has.

**Fix.** A member whose majority's messages or edits are a round late or more tells its neighbours by how much. They add that to the age of the members beyond it. It tells eight figures, for one hop, two and so on, and each comes from the neighbours' previous one. So no loop can keep a delay alive. The frame is a notice, which 2.0 skips.

**Not chosen.** The far members' reports wait in the same queue as their edits, so only wall clocks could date them. One bit, or one age, would let two neighbours keep each other behind. An age would also grow by a round at each hop of a healthy cluster.

**Test.** `TestMembersBeyondANeighboursSlowLinesSayHowFarTheyAreBehind`, and this bug's scene.

**Cost.** Nothing is sent while no line is slow, and otherwise about 30 bytes on each link in a round.
