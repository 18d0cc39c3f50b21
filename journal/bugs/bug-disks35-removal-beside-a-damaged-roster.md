# Disks35: a member with a damaged roster could not remove one that was gone

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** The roster's records were damaged, and the only other member was gone for good. The acceptance of the loss waited for that member, and its removal was refused as `damaged`, for ever. So was a revocation.

**Cause.** A fact is written over what its key holds, and that key was in the hole. With a lost roster the API did not take the call at all.

**Fix.** A forced removal or a revocation replaces nothing, so it is written without the read. With `--accept-stale-data`, a member that has lost its roster takes a removal too.

**Tests.** `TestAMemberWhoseRosterIsDamagedCanRemoveOneThatIsGoneAndRevokeAToken`, `TestAMemberThatHasLostItsRosterTrustsNoToken`.

**Cost.** None is known.
