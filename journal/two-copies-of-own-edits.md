# Write each own edit twice, and deliver it as itself or not at all

2027-01-08. In force. It replaces [copies under new dots](salvaged-copies.md), and the shadow of [a disk that takes no writes](bugs/bug-s11-disk-that-takes-no-writes.md).

## The problem

Release 1.1 had one copy of an own edit until the store was flushed. One bad bit took it, and an origin's edits cannot skip, so all that followed came back as *copies* under new dots.
A copy had to say what its lost parent had replaced, which it could not always do ([Ancestors4](bugs/bug-ancestors4-recovered-over-a-lost-write.md)), and an increment carried its lost neighbour's amount ([Batches1](bugs/bug-batches1-increment-of-a-lost-batch.md)).
Making copies takes writes, so a read-only disk ran a whole second replica in memory, the shadow ([Disks52](bugs/bug-disks52-sent-from-memory-alone.md)).

## The second copy

The log already had a stream of own edits, which got each as it left the window. It is now written with the window, and the two are synced at the same time. Each copy names the other's position.
A reader that meets damage takes the entry from the other stream, so a read-only disk needs nothing more. A writable one then rewrites the file through that same reader.

`go test ./internal/storage/wal -bench Save`, on ext4 on a virtual disk that other work shared. Each figure is the median of five runs, in microseconds for a save of 200 bytes.

| | one writer | 32 writers |
| --- | --- | --- |
| one copy, before | 322 | 86 |
| one copy, with the reservation below | 330 | 86 |
| two copies, synced one after the other | 574 | 80 |
| two copies, synced at once | 431 | 87 |

So a lone save takes a third longer, and a busy member pays nothing that shows, since its syncs are spaced out anyway. The runs spread by about a fifth. Own edits count twice against `--log-limit` while they are in the window.

| other ways, argued and not built | why not |
| --- | --- |
| a third stream, which holds own edits only until the next flush | It needs no rewriting. But a bad bit in the window then still takes the edit from replays, and a lost store with one bad bit loses all that follows. |
| two copies in one file, for one sync | One lost write, or one missing file, takes both. |
| parity | It mends a bit or a sector, and not a lost write or a file. |

**A crash can leave either stream ahead,** with edits that were never acknowledged. Damage to the other's end looks the same, so a start keeps them whenever it can.
It cannot if the own stream is ahead and the window has lost other members' edits before it. A later block of the own stream proves that the window was synced, and that is then damage. Otherwise the own stream is cut.
To keep such an edit until its dependencies came would have held up a member after an ordinary power cut. That cut could take an acknowledged edit, and [an order between the syncs](bugs/bug-twins1-cut-of-an-acknowledged-edit.md) has replaced it.

**The witness is kept twice too,** 4 KiB apart in one write. The first version was not, and a flipped bit there still stopped a cut-off depot, and said that writes might be lost.

## When the log is set aside

That now takes damage to another member's edit, the loss of both copies, or a lost store. The folder stays whole or goes whole, and each pass reads it afresh, since a sector may recover.
An edit that follows a lost one waits there: for the lost one to turn up, or for `depot salvage`. Release 1.1 delivered it at once, and that is what two faults now cost.

A replica that cannot deliver those edits **hands them over** to a neighbour, straight from the files. A link offers only what its replica's clock covers, so the other way was a replica whose clock ran ahead of its store.
Reports, heads and state deltas would each have had to know of that. The hand-over is 150 lines, beside the shadow's 790.

A read-only replica that cannot open its store without mending it does without, and marks the disk as an old one. That can cost a wait which the shadow did not, but nothing that such a replica concludes need then be kept from the disk.

Own edits that no other disk holds now stay in the log though they are stable, as they are when every other member has expired. A store that was set aside used to take those with it.

## Room (Disks10)

A reservation now has the file system allocate the blocks before the edit is applied, so a write that finds no room is refused and no read waits for it. The next file is allocated before the last is sealed, and the log goes on in the old one if that fails.
A file system that copies on write keeps no such promise, and there the wait remains.

The first version synced the old file, the new one and the index in turn. That third sync slowed a small log enough for a replay to meet the closing of a duplicate link, and fall back on a state delta, in about one play of three.
The new file is now made under a temporary name, and a roll has its two syncs again. That a replay which fails once can end in a state delta, while its source is only resting, is as it was.

## What cannot be cured (Disks51)

After a start on a read-only disk and a power cut, a member may lack received edits that it had reported. Its disk is then bit for bit that of a member which had synced and shown them, and was put back to an earlier image.
The second must wait, so the first does. It costs time and no answer, and is among [the limits](../docs/promises.md#what-is-not-promised).

## The tests of the old mechanism

Most scenes are played under four faults: a bit of either stream, a bit of the witness, and the loss of the window. They now allow no loss where they allowed a block's.

| old test | successor, or why there is none |
| --- | --- |
| `TestARecoveredWriteHides…`, `…PatchHides…`, `…PatchLeaves…`, `…PatchCuts…`, `…PatchOfLongPaths…`, `…DeleteHides…`, `…NullHides…`, `…SetHides…`, `TestIncrementsCountExactlyBeside…`, `TestABatchThatALogHasLostIsGoneAsAWhole` | `TestDamageToAWriteBetweenTwoOthersBringsBackNothingThatItReplaced`, with one copy lost and with both |
| `TestRecoveryKeepsAllThatFollowsAnUnreadableSector…`, `TestADamagedLogLosesOnlyTheOwnEdits…` | `TestOneBadCopyOfTheLogCostsACutOffDepotNothing`, `TestWhatFollowsAnEditThatHasLostBothCopiesIsKeptAsideAndNamed` |
| `TestAContextThatSawTheOriginal…`, `…SawTheCopy…`, `TestAnOriginalThatAnExpiredMember…`, `TestAnOriginalThatTurnsUp…`, `TestARecoveredValueThatWasReplaced…` | `TestARecoveredValueThatWasReplacedIsNotShownAgainEvenForAMoment`, `TestWhatWasKeptAsideIsDeliveredWhenTheLostEditTurnsUp` |
| `TestARecoveredEditKeepsItsDot…` | `TestAnEditThatAwaitsAnothersLostEditIsKeptAsideAndNamed`. The edit now waits for a salvage if both disks have lost what it replaced |
| `TestARecoveredEditBringsItsDictionaryFromTheFile` | `TestEditsWhoseDictionaryIsLostAreKeptAsideAndNamed`, likewise |
| `TestEveryReadableWriteLeaves…`, `TestAMemberInAShadowVouchesForNothing`, and the shadow's other scenes | those of `handover_test.go` |
| `TestARetryIsMadeOnceThoughAShadowSent…` | `TestARetryIsMadeOnceThoughAPowerCutTookWhatWasBesideTheWritesThatLeft`, `…ItsWriteWasToShareASyncWithARevocation` |
| `TestARefilledDiskWaitsForAWriteInTheLogOfADiskThatTakesNoWrites` | the same. It may now answer, since the write is handed over, and never without that |
| scenes of a shadow or a damaged log with a fork | those of salvage |
| `TestAShadowKeepsToItsMembersMemory`, `TestOverwrittenCopiesLeaveNoPendingRemovals`, `TestABackupKnowsWhatItsCopiesCarry`, `…TakesNoEditAgainThatCameAsACopy`, `TestARecoveredPatchShowsAsItsOriginal…` | none: there is no shadow, and no copy |
| the log's tests of abridged and 1.0 witnesses, of stand-ins and of discarding files one by one | `TestAQuarantinedLogGivesAllThatCanBeReadAndNamesTheRest`, `TestNoFlippedBitOfAWitnessTakesItsWord` |

The schedules of damaged logs now excuse a write only if its disk cannot give it as itself. They excused each write in a damaged block, and not those that followed. 600 of them passed.
