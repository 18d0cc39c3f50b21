# Twins1: A start cuts an acknowledged edit that the own stream still has

2027-01-08. Fixed.

Found by [the review of the migration and the two copies](../review-of-migration-and-twins.md).

**How it shows.** York's last sync has another member's edit and then one of its own, which it acknowledges. The power fails before the witness is synced, and the end of the window then reads as zeros, or is missing.
The start drops the own edit, though its second copy is whole, and reports no damage. If it had not left, it is lost. A flipped bit does not do this, since no crash leaves one.

**Cause.** A power cut during that sync can leave the same bytes. The own edit may depend on the lost one, so it cannot be delivered, and [the start cuts it](../two-copies-of-own-edits.md#the-second-copy).

**The fix.** An edit enters the own stream only once the window has synced every earlier entry that has no second copy. No crash can then leave an own copy beyond a gap, so a start takes one for damage,
and sets the log aside with the edit in it. The code that cut the own stream is gone.

| option | outcome |
| --- | --- |
| set the log aside whenever the own stream is ahead of a gap, and change no sync | An ordinary power cut would hold up the member |
| keep what is cut for `depot salvage` | After an ordinary power cut it would offer writes that were never acknowledged |
| copy other members' unsynced edits into the own stream | The syncs stay parallel, but a busy member writes its whole log twice |
| order the syncs only if the edit depends on an unsynced one, and otherwise deliver it past the gap | The write's session covers the lost edits, so its client would see the member go backwards unnoticed |
| always sync the window first | Sound. A lone save takes 574 µs for 431 |
| **sync the window first only if another member's unsynced edit is in the way** | Chosen. It is as sound, and never slower |

**Tests.** `TestAnAcknowledgedEditOutlivesAPowerCutAndTheLossOfTheWindowsEnd` and `TestTheStreamsAreSyncedAtOnceUnlessAnothersUnsyncedEditComesFirst`.
`TestAPowerCutBetweenTheStreamsLeavesThemAlikeHoweverOftenItComes` shows that no power cut reads as damage.
`TestAnEditThatAStartHasCutDoesNotComeBackWhenTheNextFileIsLost` now begins from a torn block, which is the only cut that is left.

**Cost.** While other members' edits stream in, nearly every save has its two syncs in turn. By the earlier figures that is about 140 µs more.
