# Declare an accepted loss in a record

2027-01-05. Replaced by [salvage](salvage.md).

**The problem.** Seed 56 of the rotting disks sometimes ended with two replicas that differed under equal clocks. With several copies running at once, about one failure in four was of that kind.

Both members had a hole over one key. One had lost an overwrite. The other had lost only an older table, so its newer tables still said that the old value had been removed. Accepting the loss joined their remnants, and the old value came back, as it may.
The second member then repaired its hole from that result, by a [backdated repair](range-repair.md), which applied the removal again.

The cause is wider than backdating. **Accepting a loss changes records by no edit, so no clock tells a copy from before it from one after.** Once we had said that, a story of ten lines showed a second case that no schedule plays:
a disk that was restored from before the loss kept the lost writes, and differed from the rest for good.

| option | outcome |
| --- | --- |
| remnants carry the removals that their member knows of | Not built. Fewer values would come back, but agreement would rest on two computations giving one answer. |
| ignore the backdating when the peer has all the asker's edits | Not built. Under load it seldom has. |
| a member that gives its remnants stops backdating, durably (`cd79ba1`) | It cured seed 56, at a flush for each part at each member. It does nothing for an old disk. |
| **a permanent record names the range, and whoever gets it has a hole there** | Chosen. One rule covers both cases, and the log makes it durable. |

The hole remembers that it has cost nothing up to the clock before the record, so a member's remnants count for as much as they did. But it is no good copy for anyone who has the record, so two old disks cannot repair each other.
A restored disk therefore gives up writes that may exist nowhere else but in its backup. That is what the operator accepted, and importing from the backup brings them back.

## When the record is itself damaged

At first a state delta told of a loss only by bringing its record. An old disk then missed it if that record was in a hole at the sender, or had been lost in a later loss, and differed from the rest for good.
`TestAnOldDiskHearsOfAnAcceptedLossWhoseRecordIsDamaged` showed both. Our first story did not: its old disk took a full resync, which removes the lost writes anyway. It takes a value that the loss has brought back, or a plain state delta.

| option | why not |
| --- | --- |
| a sender's hole over the record makes all the asker's records a hole | one block would cost a whole store, and a later loss would still erase the record |
| a repair heeds the records that it brings | until then the old disk passes for a good copy, and a later loss would still erase the record |
| a loss is a fact of the roster, whose second copy is written again before a loss | that copy lags the records, and writing the fact again would declare the loss again |
| **the store lists its losses beside its clock, and an offer carries the list** | chosen: it is in the manifest, where there are no holes, and changes in one step with the clock |

Nothing reads the record from the store now. The list is never trimmed: it takes two keys and a dot for each range that an operator has ever given up.

## The other seeds

| seeds | cause | cure |
| --- | --- | --- |
| `RottingDisks` 56, not repaired in 15 rounds | A good copy waited eight seconds for the repair rate before it was installed. A state delta overtook it, and the second copy waited as long. | A copy is installed at once, and the next request waits. |
| `RottingDisks` 1018199 | One of two links between the same members was closed while a call waited on it, and accepting the loss gave up. | It makes three attempts. |
| `RottingWideRecords` 1071061, 1073113 | A backdated repair of a wide record must be begun again without backdating. That was reported as a member that had not answered. | It is begun again at once. |
| `Dictionaries` 1009124 | A dictionary's record and its file were both damaged. Its member still had it in memory, and never wrote it again. | The file is written from memory. |
| `Dictionaries` 1056074 | Damage uncovered an old entry of the trimming queue, whose origin had been retired. No watermark would reach it. | Making the queue again drops such entries. |
| `Documents` 1060197 | The roster's second copy stood in only while the records were damaged. Accepting their loss **undid a removal,** and would have undone a revocation. | Each member first writes those facts again. |
| `RottingDisks` 1054133 | The test's fault. An admission had timed out and yet was on the disk. The test read a roster from before it, and so never started the new member. | It reads the current roster. |

After these cures seed 56 passed 400 plays of 400, and each of the others 30 to 150 of as many.

## The time that it takes

[Accepting a loss of 35,000 keys once took 85 s](following-the-guides.md), since each damaged block was a part of its own, with a call and a sync at every member. Adjacent blocks are now one part: a story that took 70 parts takes at most two.
With three real members on a busy machine, and over half of each 15 MB store overwritten, the loss of about 35,000 keys was accepted in 0.54 s, in one run. The program from before gave up on the same task after 11 s, for want of an answer.
