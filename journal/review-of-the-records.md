# Review the records, floors and migration from outside

2027-01-08. In force.

## The problem

[Headers and ranges](headers-and-ranges.md), [floors and baselines](long-absence.md) and [migration](migration.md) were each tested only by their authors, and some failed schedules had not been traced.
This review read them, looking for a lost update, a value that comes back, a wrong counter, replicas that differ, a refused context and a panic.

## What was wrong in the product

Both were found by reading. Each lost an update, and has a test that fails without its fix.

| bug | what it took | fix | test |
| --- | --- | --- | --- |
| An answer's context covered a salvaged value | A salvage of a large record, between the drafting of a client's write and its commit | A salvage takes the key's lock | `TestAnAnswerDoesNotCoverAValueThatWasSalvagedWhileItsWriteWaited` |
| A horizon covered edits that its reader lacked. A partial read's context could not be parsed | A reader that has lost the retirement of an open origin, which went on at an expired member | The origin is listed, at the baseline's counter | `TestAReaderThatHasLostARetirementCoversNothingThatItsOriginWroteLater` |

Nothing was found in migration. Forty random histories of release 1.1 agreed with the old program.

## What was wrong in the checks

Each change makes a check allow more, and only in the case that is named.

| failure | cause | change |
| --- | --- | --- |
| Real replicas, `-rapid.seed=4852`: "lost update" | A write drops a version that has no part left, and cannot wait for the stable edit that emptied it. A depot that lacked that edit lost the field early | The oracle allows that, at such a depot alone. `TestAnExpiredDepotLosesEarlyOnlyWhatAStableEditHasReplaced` has the scene |
| `Counters` 447: "has lost what it had shown" | A scan of values does not wait for a hung sync that holds only edits of documents. The check took the whole clock as shown | While a sync hangs or waits for room, a scan has shown only its own kind of key |
| Slow model 7002894 | The oracle demanded a read's context for a request whose increment shared a sum | It does not for those |
| Slow model 7000418 and 7002064 | The oracle did not know that an empty object which was cut unseen is gone | An answer may cover one. It must still be shown |

For the first, the test could have obeyed watermarks, as the kernel's model does. That lost, since it would have ended the test's cover of expired depots.

## The failures that had not been traced

The first three were played again at `305635a5`, under the oracle of that time. All pass now.

| failure | cause |
| --- | --- |
| `Documents` 58 and 394 showed a replaced field | The member had expired, and lacked a stable delete. The context was read after that had been trimmed |
| `Counters` 158 showed `{}` | A delete had seen an increment, but not the empty object that its writer had left before. That oracle took an increment to replace the object |
| One of documents with floors | **Not traced.** Its seed was not kept. At `8ece08ca` the first 500 seeds fail five times, each by refusing a context of a lost life, which is now judged. No wrong answer came in 2,800 seeds since |

## What was run

Of 6,677 schedules, only `Counters` 447 failed.

| family | schedules |
| --- | --- |
| documents with floors | 2,800 |
| ordinary faults with floors | 1,100 |
| counters | 900 |
| reopened origins, with and without floors | 752 |
| aging with floors | 400 |
| documents | 400 |
| rot and wide records with floors | 325 |

The schedules send a member one write at a time, and never write with the context of a scan or a watch. `TestRacingWritesReplaceJustWhatTheirContextsSaw` does both, at real replicas with
state deltas, compactions, retirements and wrong clocks. It passed 100 runs. Of four mutations that it was given, it caught three in each of four runs, and a frontier that is later than its record in two.

## Wrong guesses

- A read during an install might pair an old record with the new clock. The tree stops readers before it shows the new tables.
- A repair's draft might trim a ban by the store's later clock. A draft never folds a record whole.
- A salvage might add a sum to the fold that has it. It only lists such a key.
