# P8: The same bad block at two members held back all their edits

2027-01-05. Fixed. Found by the promise check of release 1.0.

**How it showed.** Two members that had only each other lost the same block, once those edits had left both logs. Their disks had room. None of their edits reached a third until an operator accepted a loss.

**Cause.** Neither could repair the other, and a sound member took no state delta that has a hole.

**Release 1.1's fix.** [A hole held back only the keys in it](bug-s8-a-hole-holds-back-edits.md), and the third member refused those keys too. That let holes spread to sound members, which was the cause of P3.

**It came back in release 2.0,** whose first design had a member with a hole send no state delta. [The check of the new core](../check-of-the-new-core.md) found that.

| option | outcome |
| --- | --- |
| keep every edit in the log until it is stable | One absent member would fill every disk |
| salvage by itself: write the readable records again, and leave the asker's clock | The asker stays sound. But it shows half a batch, and every later edit of those origins needs another salvage |
| take holes only when no member is away | Among 600 some member always is |
| **take the holes as the last way, and spoil no copy** | Chosen |

A clock has no gaps, so whoever takes the sound edits covers the lost ones too, and must refuse their keys.

**The fix.** The offer of a state delta names the sender's holes, which become the asker's. The sender must be saying `no_good_copy`, and so must every other neighbour that has the edits, for six rounds.
A pass that meets damage which the offer did not name fails before it sends that part. Generations already keep out the old disk of P3.

Release 1.1 then needed surveys and remnants on the wire to end a hole that had [taken in the only good copy](bug-holes4-late-good-copy.md). Two smaller things do that now:

- The asker's own tables are set aside as a copy at its old clock, and peers can fetch that copy.
- A hole notes its *lulls*: runs of flushes that had no entry in it. Their edits change none of its keys, so neither a copy nor the log need have them. Without that, a good copy was useless once the log had rolled.

Lulls were first used only at the member that had them. That failed when the two depots could reach only the hub, so a copy's clock now takes them in.

**Found on the way.** Both were there before, at any member with a hole over reserved keys.

- A change of the roster that came into the hole had no effect, so a token stayed good after its revocation had been acknowledged. Facts are now noted as they are applied, and a start reads them from the log.
- A dictionary whose record was in the hole was declared again every round, each time under a new origin.

**Tests.** `TestSoundEditsLeaveTwoMembersThatHaveLostTheSameBlock`, `TestAHoleThatHasSpreadEndsByItselfWhenAGoodCopyComesBack` and `TestAStateDeltaBringsTheRosterAndTheDictionariesThatAreInItsSendersHole`.
The schedules of rot must now converge before any salvage. They allow a sound disk to refuse only keys of which a rotten one has had no good copy.
`TestANewMemberKnowsOfARemovalWhoseRecordIsInItsSendersHole` demanded that the new member wait. It now demands that it has the removal whenever it answers.

**What it costs.** While some edits have no good copy in reach, every member refuses their range and trims nothing. Each hop takes about 16 rounds. If no copy ever turns up, no member is left sound, so the range must be given up, which refills every other member.
A good copy that returns is of no use if an edit in the range has since come from another absent member and left every log, or once a hole has had 16 lulls.
