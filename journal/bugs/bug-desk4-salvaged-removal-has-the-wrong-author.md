# Desk4: The feed names the wrong author of a salvaged removal

2027-01-09. Open. Found by an independent tester, a model, in the area of the operator's tools. The fix of Ops9 caused it.

**How it showed.** At a cut-off depot one person removed an element of a set, and a second added another. After a salvage, the feed and the archive said that the second had removed it (D5).

**Cause.** `remover` in `salvage/spell.go` guesses from the versions that the folder still has. The second patch had replaced all that was left of the first.

**Test.** The scene Desk4.
