# Shunt7: Two documents had one ETag at a tablet of a parent on 2.0

2027-01-09. Fixed. Found by an independent tester, a model. No release had it.

**How it showed.** During an upgrade, a tablet accepted a save with a stale `ifMatch`.

**Cause.** That of [Shunt1](bug-shunt1-a-members-list-jams-a-tablet.md): each such version was named 0-0.

**Fix.** Shunt1's.

**Test.** `TestAMembersBylineIsJustANameThoughItReplacesAnEdgesWrite`.

**Cost.** Only Shunt1's.
