# Make a link a cursor for each origin, with credit

2027-01-10. In force.

**The problem.** [Among 600 real members](where-the-time-goes-in-3-0.md), release 3.0 stayed over 20 s behind after a split for as long as the load lasted, and past its knee it did less.
A member that was a second behind was pushed nothing and relayed nothing, so once most were behind, none got out.
