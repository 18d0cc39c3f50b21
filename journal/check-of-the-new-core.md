# Check the new core from outside

2027-01-08. In force.

The causal core had been replaced, and the recorder still accepted losses. Someone who wrote none of the product brought [the promises](../docs/guarantees.md) up to date, had
[the recorder](../docs/testing.md#the-recorder) follow the new runbook, and played the 73 scenes of earlier bugs on real processes.

## How a salvage is judged

| option | why not, or why |
| --- | --- |
| Count each folder that is set aside as a destroyed disk | It would pass a salvage that entered nothing |
| Import the list, and judge the result | What is imported is the operator's choice, so every value that came back in a range would need an excuse |
| **Record the list, and hold the salvage to what each folder was seen to have** | Chosen. Each version is shown, listed, or in that folder's own damage. Nothing may come back anywhere, and no counter may be `null` |

The import is left to the scenes and to `give_up.txtar`. The excuses W3 to W8 and W23 left the judge. So did those for feeds, second dots and retries after damage, and one damaged log no longer counts as a lost disk.

## What it found

| finding | cause | outcome |
| --- | --- | --- |
| Giving up a range lost a counter none of whose increments was damaged, and listed nothing (scene D7) | The copy that give-up keeps was a checkpoint, which left out the tables that were set aside. They were then deleted | Fixed: `TestGivingUpKeepsWhatALaterTableHasOfTheRange` |
| A value whose delete was on two disks came back by the import, in 3 runs of 5 (scene P4) | A folder's remnants named it as gone, and the salvage did not look | Fixed: `TestASalvageListsNoValueWhoseDeleteIsAmongTheRemnants` |
| A feed listed an increment after the set that replaced it (seeds 58175762 and 87157087) | A set waited for no increment, though an edit is promised to wait for what it replaces | Fixed: it waits for the unstable sums that its replica had |
| A watch that was resumed at the member that gave up a range kept a value of it (seed 744246278) | Nothing in the log marked that | Fixed: `TestAWatchThatIsResumedAfterARangeWasGivenUpIsReset` |
| After a range had been given up, a removed member said for ever that it might hold edits (seed 231358927) | Its peers took the frame with the generation for its request, and the request for its clock | Fixed: `TestARemovedMemberLearnsThatItsDiskMayGoInALaterGeneration` |
| Two members that lose the same block hold back their sound edits (scene P8) | A member with a hole sends no state delta | [Fixed later](bugs/bug-p8-two-disks-damaged-alike.md). It weakened B2 and B9, and the recorder failed on it, as with seed 744246278 |
| A member that has lost writes of its own refuses the contexts that it gave after them, for good | It took a lost disk for a resumed machine, at which those contexts could lose an update | Fixed: a disk that catches up after it was replaced notes its member's origins. A rollback with no trace still refuses them, which is W24. Refusing only for origins of the running process would be simpler, but a resumed machine that restarts would lose the update |

Three wrong guesses were the judge's. It first took a salvage to revoke only the old folders' contexts, but it also revokes those with a floor that their members gave after the refill.
And it first ended no session's knowledge of a range that was given up, as it had for an accepted loss; a session does go on at the member that gave up.
It also counted as given up the values that were written after a dictionary was lost, and so asked a later salvage to list them.

## Scenes and bounds

Of the 73 scenes, 65 pass unchanged, D10 among them. D7, P2, P3, P4, P9, P10 and P12 pass with a give-up, a salvage and an import in place of an acceptance. P8 fails as it was, and passes with a salvage.

Two bounds were missed on cores that ran other clusters too. Scene R7 took 110 rounds against 109, at a load of about 300 on 32 cores, and 84 rounds later.
Seed 794320880 of `--faults all` took 203 rounds to be level, at a load of 50 to 170: with a retention of 3 s the members expired each other faster than they could resync.
On less busy cores that seed took 19. Overload is the likely cause, and is not proved.

## What the new core costs under load

`depot-lab bench hollin --members 6 --rate 3000 --duration 20s`, three runs of each commit in turn, on a 32-core machine that ran nothing else. Each cell is the median, with the range.

| | 884e4637 | 16995097 |
| --- | --- | --- |
| a member's CPU, % of a core | 30.5 (29.7 to 34.7) | 30.2 (23.3 to 34.0) |
| edit-to-everywhere p99, ms | 99 (97 to 103) | 107 (104 to 107) |
| save p50, ms | 2.54 (2.38 to 2.80) | 2.65 (1.83 to 2.83) |
| most resident memory, MiB | 207 (186 to 257) | 223 (222 to 240) |
| bytes on the wire for each edit | 86.6 (85.2 to 86.6) | 86.9 (85.8 to 89.4) |

Only the p99 differs by more than the noise: it is 8% higher, and worse in every run. Its cause was not traced.

## The check, repeated

Someone else repeated it, and read the late fixes. At a81e7666 all 73 scenes passed, eight of them by their successors. Five of eight recorded runs passed before the fixes below, and both of two after them.
Seed 963956924 of `--faults all` failed as 345203992 did, and also met P8, on which its record still fails. The reader found the oracle's excuse for an expired depot too wide, so it now covers only documents.

| finding | cause | outcome |
| --- | --- | --- |
| A resumed machine lost an update to a context of its other life | The fix above for refused contexts took any whose mark was of an unknown origin. The other life may have restarted, while its context's ranges are of the origin that both lives share | Fixed: every own origin that the context covers must be unknown or explained. `TestAContextOfALostLifeThatHadRestartedRemovesNothingOfTheOther` |
| Seed 345203992 of `--faults all`: part of a batch was missing after a salvage | The value was in the salvage's list, beside one that could not be decoded. The judge then excused only writes from before the dictionary was lost | The judge treats that key as it does any other that is listed. The saved record passes |
| Seed 836368216 of `--faults all`: a feed listed a delete that no client wrote | It was the salvage's own, and was read from a call that began 15 ms after the salvage had ended | The judge allows a salvage's edits until the next survey. The saved record passes |
