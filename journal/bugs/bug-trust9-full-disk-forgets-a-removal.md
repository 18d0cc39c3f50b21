# Trust9: A member on a full disk forgot that it was removed, and a revocation

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

A member with no byte free heard that it was removed, or that a token was revoked, and could not save that. After a restart with no link it served records again, to that token too.

It now gives up its marker, as for [a wait](bug-s12-full-disk-forgets-its-wait.md). `TestAFullDiskRemembersARemovalOrARevocationThatItCannotSave` shows it.

**Cost.** If it restarts before it has room, it waits for every other member, as an old disk does.
