# Transfers3: A state delta that outgrew its offer filled the disk over and over

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A gap of 4 MB of photos, in a store of small records, was offered as much less. An asker with room for half of it filled its disk, gave up and asked again: 94 MB in a minute. Each part was also a chunk of its own.

**Cause.** An offer goes by the average record, since only the pass finds the true size.

**Fix.** Chunks grow with what has come. After such a failure the next offer needs twice that room, for 600 rounds or until some state delta is installed. The member says `transfer_too_large` meanwhile.

**Test.** `TestAStateDeltaThatOutgrowsItsOfferDoesNotFillTheDiskOverAndOver`.

**Cost.** A member that has been given just enough room may wait ten minutes more.
