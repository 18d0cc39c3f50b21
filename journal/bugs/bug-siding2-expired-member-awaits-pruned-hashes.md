# Siding2: An expired member waited for hashes that every keeper had pruned

2027-01-09. Fixed. Found by an independent tester, a model, in the area of this round's fixes.

**How it showed.** An expired member returned while a bystander was cut off, or after one was removed. It stopped serving, took no resync, and said `hashes_awaited` (D40, D41).

**Cause.** The fix of [Resumed1](bug-resumed1-state-delta-joins-two-branches.md) waited for every keeper whenever a head went unjudged. But all keepers prune a hash after a week, or about a million edits.

**Fix.** A state delta waits only for a keeper that may help. A keeper in reach says how far it has pruned the origin, and who has been removed. A member that needs a full resync never waits, since it serves nobody meanwhile.
All that a folder held at its upgrade or restore counts as pruned. Two members that had just been migrated from 1.1, which has no such table, waited likewise.

**Not chosen.** Trusting an author that cannot judge would undo Resumed1, in which the author had lost its hashes. Sparing only expired members would leave a sound one waiting after a million edits.

**Cost.** A clock in `standing.json`. In those cases a state delta goes ahead unjudged, as in release 2.0, so after a resume it can join two branches. [Resumed1b](bug-resumed1b-state-delta-between-non-keepers.md) covers that.
A keeper on release 2.0 says neither thing. A sound member may then still wait, and serves meanwhile.

**Test.** `TestAStateDeltaDoesNotWaitForAKeeperInVain`.

**A second reader** found `keepers_test.go` weaker since b51fde20: it no longer demanded that four members catch up unaided after a keeper's removal. That case is back, beside those of five members.
