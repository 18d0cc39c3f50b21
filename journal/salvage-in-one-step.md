# Salvage in one step, and hold back the batches of a listed key

2027-01-08. In force. It replaces [stages](salvage-in-batches.md), which are last in `f43152b8`.

**The problem.** A salvage of over 4 MiB could show part of a batch, and only warned. One of any size entered the rest of a listed key's batch, for good. Each test below failed first.

| case | what a reader saw | test |
| --- | --- | --- |
| the log has dropped edits | two keys of a chain of thirteen | `TestASalvageWithNoLogShowsNoValueBeforeTheRestOfItsBatch` |
| over 24 MiB belong together | 1, 27 and then 29 siblings | `TestASalvageOfMoreSiblingsThanABatchHoldsShowsThemAllAtOnce` |
| a key holds a lost copy | one key of two | `TestASalvageOfLostCopiesShowsNoPartOfABatch` |
| a key held a lost write of an edge's | one key of two | `TestASalvageShowsNoPartOfABatchWhoseKeyHeldAnEdgesWriteForAWhile` |
| a key is in doubt | half of a transfer | `TestASalvageListsTheWholeBatchOfAKeyInDoubtAndEntersTheRest` |

## One step

A salvage that is atomic need not know its batches. Only the last option was built.

| option | why it lost |
| --- | --- |
| Keep the stages, and list whatever they cannot place | A restored backup has no log, so all of a large salvage would be work by hand |
| A batch of many frames | The log, the parking, watches, the feed and edges each hold a batch whole in memory |
| Hide the new versions until a last edit arrives | Every read would test every version, and cuts and counters cannot be hidden |
| **One batch up to 24 MiB, and otherwise a state delta** | |

A state delta is already the way to change any number of records in one durable step (R9). The member writes its edits' merge operands to tables, under an origin of their own, and installs those.
No log has the edits, so every other member can only take a state delta too. No format changed. The stages, the order by last write, the splitting of a key and both warnings are gone.

Delivery goes on meanwhile. R8 stops that for an incoming delta since its join depends on the records, but an edit's operand depends on none.

**What it costs.** Past 24 MiB every member takes a state delta, its watches are reset, and its feed has a gap. A run that is cut short has entered nothing, and begins again.

Three real members with `--memory 128MiB` shared three cores of a busy machine, on a memory disk. Each had a writer, and a reader of 50 random salvaged keys at a time. Each row is one run.

| documents | the salvage, s | until the last member showed it, s | slowest write, ms | peak memory, MB |
| --- | --- | --- | --- | --- |
| 50,000, as a batch | 4.3 | 0.4 | 320 | 178 |
| 250,000 | 10.5 | 3.3 | 30 | 148 |
| 250,000 | 10.0 | 3.8 | 20 | 148 |
| 250,000, after a kill midway | 14.7 | 2.5 | 30 | 149 |
| 2,000,000 | 68.2 | 10.9 | 30 | 154 |

None of 43,331 reads showed a part, and no write was lost. Stages took 10.8 to 13.0 s for 250,000 keys, with two members and no load.

## A key in doubt

Entering the rest of its batch was a wrong answer, and one that lasted. Those keys are now listed too, and so on through their other batches. The chain ends at a plain value that has been overwritten, since that batch would not show there.

**Without a log,** versions of one origin and one stamp count as a batch. A record keeps only the last of an origin's overwritten dots and increments. So two histories can leave the same store, in one of which such a key was in a batch and in the other not.
But a batch's dots are consecutive, so it is known whole unless one of its versions is next to a dot that no record has. Such a key, and a range that damage has destroyed, are linked with just those batches.
At first all the unlogged edits counted as one batch. One lost block then held back 2,800 keys of 3,000, and now at most 20.

**What is impossible.** If no disk can read one write of a batch, the batch can show in part or not at all. The default is now not at all, with the rest in the list. To import that is the operator's choice (W29).

## Tests that changed

| test | change |
| --- | --- |
| `TestASalvageShowsOnlyWhatTheFolderShowedBetweenTwoBatches` | It allows two states, where it demanded more. Its power cuts between stages are now at every operation on the disk, in `TestAPowerCutAtAnyStepOfALargeSalvageLeavesAllOfItOrNone` |
| `TestASalvageThatFindsTheDiskFullSaysSoAndGoesOnLater` | It demands that the failed run entered nothing, where it demanded half |
| `TestASalvageFreesTheSoundEditsOfTwoMembersThatHaveLostTheSameBlock` | It demanded part of the batch at each end of the hole. It now demands whole batches, at most 20 listed keys, and the same keys as before after the import |
| `TestAFolderWithADamagedStoreIsSalvagedAndDeletesNothing` | Its bound on listed keys leaves out those that are held back, if the cluster lacks something of them |
