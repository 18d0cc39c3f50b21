# Shunt1: A list in a member's byline jammed the tablets of a parent on 2.0

2027-01-09. Fixed. Found by an independent tester, a model, which called its second case Shunt7. An attempt at [Audit1b](bug-audit1b-ancestors-after-a-comparison.md) had caused it, and no release had it.

**How it showed.** During an upgrade, a member replaced an edge's write. A tablet's save over that was refused for good, and two documents had one ETag (G28).

**Cause.** The member's byline listed ancestors after a zero byte. A parent on 2.0 takes any such byline for an edge's, and sent the label 0-0.

**Fix.** The attempt is undone, so members store no such byline.

**Test.** `TestAMembersBylineIsJustANameThoughItReplacesAnEdgesWrite`.

**Cost.** Audit1b is as it was.
