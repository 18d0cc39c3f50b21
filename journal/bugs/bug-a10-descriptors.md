# A10 S6: Idle connections used up the descriptors

2027-01-05. Fixed. Found by an independent review of the API and the clients in release 1.0.

**How it showed.** Strangers connected and said nothing. The next flush could open no file, and the member said `disk_failed` until it was restarted.

**Cause.** The limit on connections followed `--memory` alone, and any error of a flush was taken for a failed disk.

**Fix.** Clients get at most half of the process's descriptors. If they run out all the same, the log and the store wait for one, as they do for room.
The status, which any token may read, also showed the disk's own error and its path. That now goes only to the log.

**Tests.** `TestClientsGetOnlyHalfOfTheDescriptors`, `TestWritesGoOnOnceAMomentOfTroubleHasPassed`, `TestTheStatusOfAFailedDiskLeavesItsOwnErrorToTheLog`.

**Cost.** Under a low limit on open files a member serves fewer connections: 409 with 1,024 files.
