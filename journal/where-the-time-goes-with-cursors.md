# Where the time goes, with a cursor for each origin

2027-01-10. In force.

**The questions.** Among 600 real members, does the fleet now recover under load from a surge, and from a split that outlasts its logs? One machine shows [that trap](where-the-time-goes-in-3-0.md) only sometimes. And with cheaper indexes, what sets the main job's tail?
