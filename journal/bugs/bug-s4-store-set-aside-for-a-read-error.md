# S4: a read error that passes sets the whole store aside

2027-01-05. Fixed. Found by an independent review of storage in release 1.0.

**How it showed.** A member's reads failed for a second during a scrub. Both copies of its table of retired origins counted as lost, so its store was set aside and it started empty.

**Cause.** That of [S1](bug-s1-read-error-that-passes.md). Also, any hole in both copies made every page in its range a lost one, even a page that was empty or in memory. An older page beneath the hole was believed, and its newer origins were forgotten.

**Fix.** A read error that passes makes no hole. A replica that needs a page meanwhile is opened again until it can read, and a start fails and sets nothing aside.
A page that is really damaged twice is taken from memory, or from what is left if the table then has its sum. One that is really gone is [Disks1](bug-disks1-retired-origins-lost-twice.md).

**Tests.** `TestReadsThatFailForAMomentSetNoStoreAside`, `TestAPageOfRetiredOriginsThatIsLostTwiceIsTrustedOnlyIfItIsKnownToBeWhole`. **Cost:** none.
