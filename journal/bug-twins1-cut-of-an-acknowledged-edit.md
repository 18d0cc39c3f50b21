# Twins1: A start cuts an acknowledged edit that the own stream still has

2027-01-08. Open.

Found by [the review of the migration and the two copies](review-of-migration-and-twins.md).

**How it shows.** York's last sync has another member's edit and then one of its own, which it acknowledges. The power fails before the witness is synced, and the end of the window then reads as zeros, or is missing.
The start drops the own edit, though its second copy is whole, and reports no damage. If it had not left, it is lost. A flipped bit does not do this, since no crash leaves one.

**Cause.** A power cut during that sync can leave the same bytes. The own edit may depend on the lost one, so it cannot be delivered, and [the start cuts it](two-copies-of-own-edits.md#the-second-copy).

**Why it stays.**

| option | why not |
| --- | --- |
| set the log aside whenever the own stream is ahead of a gap | an ordinary power cut would hold up the member |
| sync the window, and then the own stream | an own copy would then prove that the window was synced. A lone save takes 574 µs for 431, and this is the simplest cure |
| keep what is cut for `depot salvage` | after an ordinary power cut it would offer writes that were never acknowledged |

**Tests.** `TestAnAcknowledgedEditOutlivesAPowerCutAndTheLossOfTheWindowsEnd` is expected to fail.

**Cost.** None, since nothing was changed.
