# Desk4: The feed names the wrong author of a salvaged removal

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the operator's tools. The fix of Ops9 caused it.

**How it showed.** At a cut-off depot one person removed an element of a set, and a second added another. After a salvage, the feed and the archive said that the second had removed it (D5).

Likewise one person's +1 and another's +10 were fed as the second's +11.

**Cause.** The salvage guessed from the versions that the folder still had. The second patch had replaced all that was left of the first, and a running sum names only its last author.

**Fix.** It sorts the lost patches in the folders' logs by key. A removal goes to the patch that had the null, and each author gets the sum of their own increments. What no log accounts for has no author.

**Test.** The scene Desk4, `TestTheFeedGivesEachSalvagedRemovalAndIncrementItsOwnAuthor` and `TestTheFeedGuessesNoAuthorForAFolderWithNoLog`.

**Cost.** One more pass over each log, and scratch room for the lost patches. A restored backup has no log, so its removals and increments have no author.

**What it left.** [Hulk2](bug-hulk2-old-log-gives-no-authors.md).
