# Shed10: A second salvage ignored its folder's bans

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the operator's tools.

**How it showed.** Two folders were salvaged in two runs. The second had deleted the first one's write by a carried context, and the value stayed.

**Cause.** That folder had only a ban of the original's dot. A copy's removal was sought only in folders that had held the original.

**Fix.** The folders' bans are applied to a copy as if it had its original's dot.

**Test.** `TestALaterSalvageRemovesWhatItsFolderHadBanned`.

**Cost.** None. A copy has a later stamp than its original, so a ban that goes only by stamps does not choose it.
