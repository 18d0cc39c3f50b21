# Rehearse release 2.0 on 60 real members

2027-01-08. In force.

**The questions.** One machine has too few cores to answer these, and [the plane](two-hops.md) needs 57 members.

1. With a core each, full stores and real round trips, does the plane beat the rings, and does the worst ten seconds stay under a second when members fail?
2. Is a member current again within 10, 30 and 100 s after 20 s down and cuts of 90 and 300 s? [On one machine](copy-in-turns.md) the lab starved before it could say.
3. Do the cores hold 50,000 edits a second, and documents with an index?

Twenty machines of three cores are the fewest that will do, and are what [version 1 had](hollin-for-version-1.md).
