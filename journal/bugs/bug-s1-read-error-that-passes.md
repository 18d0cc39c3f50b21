# S1: a read error that passes loses a block for good

2027-01-05. Fixed. Found by an independent review of storage in release 1.0.

**How it showed.** A disk failed its reads for a moment, as when its link is reset. Each block that was tried became a hole for good. Where no peer had a copy, the only way on was to accept the loss of writes that were all on the disk.

**Cause.** Any I/O error on a read was taken for lost bytes, and a lost block was never read again.

**Fix.** `disk.Insist` judges a failed read of a table, a log or a state file. If the disk reads nothing else either, or fails other reads now and then, the error is `ErrReadsFail`, which is not damage: the request gets a 503, and background work tries again.
A block that fails while others are read is a hole, so that a peer repairs it at once. But the hole names the block, which is read again each round, and ends if it is sound.

**What is left.** A sector that stays unreadable while the rest of the disk works, and recovers later, is not taken back if by then a rename, or a state delta that no peer can repeat, has changed its keys. That is [Disks4](bug-disks4-sector-that-recovers-too-late.md).

**Tests.** `TestReadsThatFailForAMomentCostOnlyTheirRequests`, `TestADiskThatFailsSomeOfItsReadsAtRandomIsNotTakenToHaveLostAny`, `TestASectorThatCanBeReadAgainEndsItsHole`, `TestWritesGoOnOnceAMomentOfTroubleHasPassed`, `TestABlockThatCanBeReadAgainEndsItsHoleOnlyIfNothingHasTakenItsPlace`.

**Cost.** A bad sector is read six times, with 200 reads of another, before it is believed, and once a round until it is repaired. A hole in the manifest has one more field, which release 1.0 ignores.
