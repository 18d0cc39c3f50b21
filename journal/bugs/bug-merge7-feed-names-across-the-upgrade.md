# Merge7: The upgrade renamed edges' writes in the feed

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes.

**How it showed.** An edge's increment had one `dot` in the feed of release 2.0, and another after the upgrade. A reader that keeps each dot once counted it twice.

**Cause.** The fix of [View9](bug-view9-feed-lists-both-makings.md) named every write of an edge by its label, even one that 2.0 had listed.

**Fix.** A batch that 2.0 made keeps its dots. Its receipt shows that, by having no `disk`, so all members agree.

**Test.** `TestAnEdgesWriteThatRelease2MadeKeepsItsNameInTheFeed`.

**Cost.** The feed parses a receipt for each batch of an edge's that it lists.

**What is left.** A member that still runs 2.0 lists an upgraded member's makings by their dots, so the members whose feeds are read must be upgraded first. A write that 2.0 made, and that is made again, has two names, as it had in 2.0. One feed lists it once.

**Not chosen.** Naming by the place in the log at which a member was upgraded: members would disagree. A second field with the old dot: every reader would have to change.
