# Resumed1: A state delta joined two branches while a keeper was out of reach

2027-01-09. Fixed. Found by models that reviewed release 2.0, which stated it as a limit.

**How it showed.** Without their excuse, the troubled reverts 7700415 and 7700331 lost writes and increments (B4, B19).
The write that was missing after a state delta in [Branch1](bug-branch1-log-of-another-branch-is-removed.md) had the same setting: a sender with no hashes, and the keeper cut off. That run was not kept, so this is an inference.

**Cause.** If neither end could judge a head, the asker gave the keepers of its hashes three rounds, and then went on.

**Fix.** It refuses the state delta while a keeper is unheard, or holds another branch than the end that is ahead (`fork/keepers.go`). It says `hashes_awaited`. The wait ends if the head is confirmed, or the keeper expires, is removed or is excused.

**Tried.** Waiting for every unjudged head failed two stories with no resume. In one, an expired member waited for a keeper whose removal was in the state delta. So a head that is stable at the asker does not wait.

**Cost.** Availability, with no resume too. A pair does not converge (D40) if it needs a state delta, the end that is ahead had those edits by a state delta itself, and every member with the hashes is out of reach. A sound asker serves meanwhile.

**Tests.** `TestAForkIsFoundThoughItsMachineHasLostItsHashes`, and the other schedules of reverts, now have no such excuse. `TestAHeadThatAStateDeltaHasPassedIsShownToItsAuthor` has the wait.

**Narrowed since** by [Siding2](bug-siding2-expired-member-awaits-pruned-hashes.md).

**Still open.** [Resumed1b](bug-resumed1b-state-delta-between-non-keepers.md).
