# Merge7b: During an upgrade, two feeds give an edge's write different dots

2027-01-09. Open. Left by the fix of Merge7, and reproduced by its developer, a model.

**How it showed.** An upgraded member made an edge's increment. Its feed and that of a member on 2.0 gave it different dots.

**Cause.** The new feed names such a write by its label, and 2.0 by the dot of its making.

**Fix.** None yet. It ends once the members whose feeds are read have been upgraded.

**Test.** This bug's scene in `TestEachOpenBugStillShows`.

**Not chosen.** A feed of 2.0 can only give the making's dot. To agree with it always would give a write that is made twice two names for good. To agree only meanwhile needs a gate that waits for every member's release.
