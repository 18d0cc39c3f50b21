# Salvage folders by comparing records, and fence off a generation

2027-01-08. In force, but it now enters [whole batches](salvage-in-one-step.md). It replaces [accepted losses](accepted-losses.md).

**The problem.** Release 1.1 mended three rare troubles in place, each in its own way: it renamed a forked origin, copied edits past a gap in the log, and merged every member's remnants of a hole. Most of its open bugs lay there.
In one recorded run a removed counter came back for good, a second after a member was restored from a backup older than an accepted loss. One offline comparison of records now serves all three.
A model had covered that comparison, but not revoked contexts, generations, writes that race a salvage, or a crash during one.

## Where it runs

| option | for | against |
| --- | --- | --- |
| the command reads the folder, and sends records | works from any machine | the whole store crosses the network, since an absence may be a delete |
| the command stops the member, and runs a node of its own | no new call | the depot is down meanwhile, and the command needs every setting of `serve` |
| **the member reads a folder beside its own** | it goes on serving, and a log that it set aside needs no refill | a call that names a folder, so it takes only local names and this cluster's owner file |

Only the last was built. Giving up is offline, since the fact that begins a generation would otherwise reach peers over links that were already open.

## Where the evidence changed the design

- **No scratch copy of the store, and no clock that stays at a gap.** The folder is opened read-only, and its log is sorted by key in a small tree. A store would have forgotten each removal that found no version. The set of dots that were read takes the clock's place, so 300 overwrites past a gap leave one range of bans.
- **One edit for each version, not one batch for each key.** Each bans its own original, so any prefix is a state to go on from. That also keeps each author, and bounds a batch. The loop ends when a second run would write nothing.
- **Contexts are revoked by the dots that they name, not by their issuer's origin.** A member that has made no edit gives no mark, and a folder may show another member's unsent writes. Later contexts name the same dots through the counter table, so each context has an epoch. It takes no byte until the first salvage.
  Refusing every older context would have been simpler, and would have failed each offline tablet's next write.
- **Revoking is not enough.** A far member can take a delete with such a context before it hears, and the value is then written again under a dot which that delete does not name. So the salvage waits for the fact to be stable, and polls everyone afterwards.
- **Hashes must be compared by way of third parties.** Comparing each folder with the cluster, and with each other, doubted a sound origin in 10 of 40 histories: a refilled member has no log. Following chains of comparisons left 6 of 150. All of those were origins that the refilled member had retired, so a retirement now keeps its hash, and none of 400 is left.
- **A folder's removals count only where it has something new.** Otherwise a member that holds parts of both lives, under equal heads, would delete the first life's write.
- **A hole's log is entered, and only its remnants are listed.** The design listed both, which would have lost every unsent delete there.
- **An empty member takes up any generation.** Two that were being refilled filled each other with nothing, and then took themselves for old disks. A mixed schedule found that.
- **A folder of a later generation is taken.** At first it was refused, which was a dead end in 2 of 500 mixed schedules, where it could not be served either.
- **An import goes as first attempts.** It chooses its own idempotency keys, so a member that had just been refilled refused it for twenty minutes. Those keys guard only against a batch in flight, which no lost disk has seen: the import's lookups find the rest.
- **Lost retirements** are given up by putting their origins back in the clock, as far as the records show them. An edit that replaces such a version would otherwise wait for ever.

## Figures

Two real members with `--memory 128MiB` shared three cores, on a memory disk and a busy machine. Every key was unsent, and the salvaging member was killed once on the way.

| keys | dry run | peak memory after it | keys left to write after the kill | their salvage | a second run | peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| 250,000 | 1.4 s | 81 MB | 250,000 | 15 s | 2.7 s | 157 MB |
| 2,000,000 | 10 s | 79 MB | 1,580,366 | 38 s | 12 s | 206 MB |

The imports that made those keys peaked at 151 and 158 MB. Afterwards both members agreed on every key, and none had a sibling. Each figure is of one run.

`TestASalvageGivesWhatDeliveryWouldHave` plays each history twice, by delivery and by salvage, with power cuts in the salvage, horizons, expiries, and originals that turn up afterwards. `SALVAGE_SEEDS=400` passes.

## What is left

- A salvage of one folder at two members at once writes its values twice.
- A second life whose every overlapping edit is lost, in a folder whose store is lost too, may look like unsent edits, unless the operator gives `--forked`.
- The lost batch's increment still counts if a later running sum includes it. Taking it off would guess.
  The judge does not know this, and fails a run in which a peer's disk and then the writer's store are lost (`all`, seed 372424898: `minority`, then `manifests`).
  There 133 edits had no copy left. One's increment counted without its batch, and two values that they had replaced came back. `TestASalvageEntersWhatFollowsEditsThatWereLostWithTwoDisks`

## The old tests

| old tests | successor, or why there is none |
| --- | --- |
| a write that is good only in the log, or in a log that was set aside; one bit at a cut-off depot; behind NAT | the same names, and `TestGivingUpCostsOnlyTheKeysThatNoDiskCanRead` |
| many blocks, many small ranges, a slow relay, an unreadable sector, a neighbour that cannot be called | cases of `TestGivingUpCostsOnlyTheKeysThatNoDiskCanRead` |
| an acceptance that is reset, cut short, killed, or cannot read the log | `TestAPowerCutAtAnyStepOfGivingUpLosesNothingMore`, `TestASalvageThatFindsTheDiskFullSaysSoAndGoesOnLater` |
| two acceptances of one loss | `TestOfTwoMembersThatGiveUpAtOnceOneIsSalvagedByTheOther` |
| disks, backups, state deltas and watches from before a loss; an old disk's write that travels both ways | `TestDisksOfAnOldGenerationGiveAndTakeNothingUntilTheyAreSalvaged`, `TestABackupFromBeforeALossBringsNoRemovedCounterBack` |
| an accepted loss undoes no removal (eleven), a log that is applied again | `TestTheListOfAGivenUpRangeUndoesNoRemovalThatAnyFolderKnowsOf`. Nothing in such a range comes back unasked |
| counters under a loss (four) | `TestNoContextCrossesAGeneration` |
| revocations, and a lost roster | `TestGivingUpUndoesNoChangeOfTheRoster`, and four that keep their names |
| an acceptance must ask every member | gone: giving up asks nobody, and a good copy elsewhere is listed. That is a case of `TestGivingUpCostsOnlyTheKeysThatNoDiskCanRead` |
| dictionaries | two keep their names. One that is left only in memory has no successor, since giving up is offline |
| a resumed machine whose log or store is damaged too; lives that do not overlap | `TestASalvageKeepsBothLivesOfAResumedMachineAndGuessesNoCounter`. Their counters are now listed, and not added |
| holes that spread by state deltas, surveys, the audit's list of earlier losses, trails on a full disk | gone with those mechanisms |
| `TestSchedulesOfMixedFamilies` | the same, with members set aside and giving up among the faults. It exempts the ranges that are named as damaged, as it did those of accepted losses, and a write that is listed |

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

Salvage is the one way out of a fork, of the loss of both copies of an edit, and of a hole with no good copy. It runs at a member that serves, and compares each key's record there with those of some folders that were set aside. It keeps no receipts.

1. **It reads each folder.** The log is sorted by key, past any gap, and laid over the store. A log that was set aside is a folder of its own.
2. **It finds the suspect dots.** An origin is suspect if two parties have different hashes at one dot. So is one that cannot be compared, if it is a folder's own or its member had doubted it. Its dots are suspect from where the folders' hashes part from the cluster's, which it asks of the members that keep them. Without those hashes they are suspect from the lowest watermark among the folders, or from the first if the branches may have parted under that. They stay so in later salvages.
3. **It revokes the folders' contexts,** by a fact in the roster. Each context has an *epoch*, which says what salvages its issuer knew of. An older one is refused if it names a suspect dot, or one that only the folders had.
   The salvage waits until every member has reported that fact, and then polls them all. So each write with such a context is either refused, or is here before any record is compared.
4. **It lists a key that is in doubt,** and does not touch it. That is one with a suspect version or count which the cluster does not hold alike, one in a range that the cluster has given up, or one with a new version that is only a remnant of a hole.
5. **It enters every other key.** One edit cuts what the folders had removed, and merges their counter tables. It cuts no suspect dot, and such a key is listed too. Each version that the cluster neither covers nor bans is written again under its author's name, in the same batch, which bans the old dot.
   So a second run writes nothing, and an original that turns up later does not show twice. A folder's removals count only where it has a version that the cluster lacks, or has trimmed past the cluster.
6. **It keeps batches whole,** by making [all its edits in one step](salvage-in-one-step.md).

**Generations.** A member that gives up a range, or lost retirements, no longer has all that its clock covers. It writes a new *generation* in the roster first, so backups and state deltas carry that. Its watermark takes in that edit, so no member replays the log from before it (R11).
Every call between members names it, and so does every context, and neither passes between two generations. A member with no records takes up the highest that it hears of. Any other that hears of a higher one stops answering, and says `old_generation`.

## Details as of 4.0

[The protocol](../docs/protocol.md) leaves these out.

A salvage has five steps:

1. It finds the dots that may have been used twice, by their hashes.
2. It revokes the contexts that name those dots or lost ones, and waits until every member knows.
3. It lists each key that is in doubt, and each that may share a lost batch with a listed or damaged one, and leaves those alone, on later runs too. But keys that wait only for an edge to send its write again are entered by the first run after it has.
4. It writes each other missing version again, under a new dot, and bans the old dot. So a second run writes nothing, and an original that turns up does not show twice. What the folders have removed it also bans by its label, in case another run has copied that. Past a batch that nothing can give, it removes only the fields that a readable write names.
5. It makes [all those edits in one step](salvage-in-one-step.md): as one batch, or past 24 MiB as a state delta that no log holds.
