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
The second must wait, so the first does. It costs time and no answer, and is among [the limits](../docs/guarantees.md#what-is-not-promised).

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

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

### A damaged log

The log has two streams. The *window* has every member's recent edits. The *own stream* has this member's a second time, with their idempotency records.

- **R12. An own edit is acknowledged once both streams have synced it, and is delivered as itself or not at all.** It leaves either stream only when the store holds it. What one has lost is read from the other, and the damaged file is rewritten.

Blocks hold up to 16 KiB, and those of many entries are compressed. A block's checksum covers its place and a random number in its file's name, so a lost or misdirected write reads as damage, like a flipped bit or an unreadable sector.

| what is damaged | what follows |
| --- | --- |
| one copy of an own edit | nothing that a client sees |
| every copy in the log of an edit that the store holds | The member says `log_damaged`. A peer that lacks the edit gets a state delta, and a watch that comes to it is reset |
| every copy of an edit that the store lacks | The log is set aside, and the disk counts as an old one |
| [both manifests](../docs/protocol.md#damage-to-the-store) of the store | The log is set aside, and the disk counts as an empty one |

A start drops a write that a crash tore, so it must know that the write was never acknowledged. After each sync, and before any answer, the member notes in `log/synced`, twice, how far the log is durable.
That file is itself synced when the log is quiet, and at a stop. Beyond the point that it names, a block counts as torn only if part of it is missing or reads as zeros. If both notes are lost, anything may have followed, and the log is set aside.
If a crash leaves one stream ahead, the other is filled from it. An edit enters the own stream only once the window has synced the other members' edits before it, so an own copy beyond a gap proves damage.

A log that is set aside is kept as `salvage-NNNN`:

- **Its edits come back before the member answers.** Each is delivered once the edits that it follows and awaits have been, from that log or from a peer.
- **What cannot be delivered stays there, and is named.** Once the member has caught up it answers without those edits, counts them as unsent, and says `log_unreadable`. They come back if the lost edit turns up, or by [salvage](../docs/runbook.md#a-member-says-log_unreadable).
- **The new log inherits** the unstable own edits that the store has, if the disk has room, and the store takes the idempotency records.
- **A retry never writes twice.** If an own edit may have lost both copies, so has its idempotency record. For ten minutes from that start, a write whose key is not known is not made,
  and is answered `outcome_unknown`, unless its client says that it is a first attempt. The member says `retries_in_doubt`. The same holds if the store was set aside, or is another member's backup that has own edits, and for ten to twenty minutes if both of its copies of some records are lost,
  or if a peer brings an own edit that no log here is known to have held. Until such an edit has come, a disk with no trace of it cannot tell.
- **The folder goes** once the clock covers all that it is known to have held, its own edits are on another disk, and the store has no hole.

### A disk that takes no writes

A member whose log has failed, waits for room or hangs still opens links and ends its rounds. It waits two rounds at most for a sync, and then goes on with as much of its clock as is on the disk (R5), which has all that it acknowledged.
The load of a changed roster goes on though no round waits for it. Until it ends, the member claims, counts reports (R10) and judges its disk (R16) by no more of its clock than the roster reflects.
It turns away a token or a peer whose ban is in its store, synced or not. Its state delta is its store as last flushed, and its log has the rest, so a peer tries the log of a halted member first.

A start needs to write nothing. On a full disk the log's next file is made by its first write, and the second manifest by the next flush. On a read-only disk, or one that turns so during the start, or whose writes get an I/O error twice running, the member starts as one whose disk has failed: it links, reports and sends, and answers
`disk_failed` about keys, since such a disk could not record that it is old (R16). It cannot tell whether the entries beyond `log/synced` were synced. It sends them, since they may have been acknowledged, but its report does not claim them, and it does not count as a copy of them. If a power cut then takes one of its own, its peers are ahead of it, and it catches up.

It does know which own entries were being written as the disk failed. Before it writes any, a member notes in `log/synced` that the positions which are not synced are *pending*, and it acknowledges none until it has noted their sync.
A read-only start whose log ends among those treats them as not synced, so they do not leave (R5), though `unsent_edits` counts them. It sends them after ten minutes all the same, when no [retry](../docs/api.md#retries) is owed its answer any longer,
because a power cut can bring back an old note. Its reports name them meanwhile, so a poll waits for them (R16). A change of the roster is synced alone and is never held back, since such a start acts on it.

An edit is applied only once the file system has set blocks aside for it, so a write that finds no room is refused, and delays no read. A file system that copies on write sets nothing aside.
While a write waits for room there, a read waits only for the edits to the keys that it shows, and the feed ends at what is durable. The position of an install is durable with the install, since a start gives it its entry again.

A damaged log or store cannot be set aside on such a disk. The replica is then opened without it, and answers nothing about keys. The member **hands over** the edits in that log: it calls a neighbour, and sends what that lacks straight from the files.
So does a member that is waiting for a refill, or for room. One that only lacks room opens its folder again when there is some.
