# Holes4: A hole that has spread takes in the only good copy too

2027-01-06. Fixed. Until format 2 is in use it is [Upgrade1](bug-upgrade1-before-the-finalization.md). Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it shows.** A hub loses a block of a depot's edits while that depot is away, and the others [take its hole](bug-s8-a-hole-holds-back-edits.md). The depot returns to a gap that no log has, so it takes the hole too, and refuses keys that it had in good order.
If the hub can backdate its repair, all ends by itself. If its disk has been replaced, every member says `no_good_copy` until the operator accepts a loss. That was tried, and lost no record, but it needs an answer from every member.

**The cause.** It came with the rule that holes travel. A repair needs copies whose clocks together cover the asker's. A member that has taken a hole counts only for what it had before, so no copy counts for the edits made since.

**The fix.** Each member knows in full the edits from before its hole, and those beyond its survey: it has their versions, and has kept their removals. A member that finds no good copy asks its neighbours for their remnants and holes, and adds its own.
If, origin by origin, each edit is known in full to one of them, it joins them as an acceptance does, and no loss is declared. A state delta that is installed on any hole leaves its own edits unknown there, since it removes only what is held.

`TestAGoodCopyThatComesBackLateEndsAHoleThatHasSpread` and `TestAGoodCopyIsPiecedTogetherWithTheEditsOfADamagedHubThatHasCompacted` show it. `TestCopiesThatArePiecedTogetherAreGoodAndNoSurveyCostsAVersion` checks such repairs against a model.

**What it costs.** It needs format 2. The late member still refuses the keys for some rounds. While there is no good copy, each member fetches one part of each damaged range from each neighbour every 16 rounds.

**Recovered and renamed edits.** Such an edit can come under two dots, one in a hole and one after it, and the second then brings nothing. So at first the edits of those origins counted only before a hole, and if some arrived while it lasted the loss still had to be accepted.
Now each edit is judged by the dot that it was made as, and by its first coming under any name. A rename renames the clocks of the holes, in the same step as the records. That costs nothing more.
`TestCopiesArePiecedTogetherThoughEditsHaveBeenRecoveredSinceTheHole` and `TestCopiesArePiecedTogetherThoughRenamedEditsHaveComeSinceTheHole` show it.
`TestCopiesAreNotPiecedTogetherWithAnEditThatWasLostAndCameAgain` and `TestCopiesAreNotPiecedTogetherWithAnEditWhoseCopyWasLost` show that a second coming does not count.
