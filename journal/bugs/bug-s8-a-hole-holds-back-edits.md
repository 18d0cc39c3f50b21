# S8 K10 P7: One bad block held back all of a member's edits

2027-01-05. Fixed. Found by an independent review of storage in release 1.0.

**How it showed.** A cut-off depot with a short disk lost one block. None of its 3,000 sound edits, and none that it made later, left it until an operator accepted a loss. Two members that had only each other, and lost the same block, did the same with roomy disks.

**The cause.** A repair needed a peer that covers the asker's clock (R13), and a sound peer took no state delta that has a hole (R14). Each waited for the other.

**The fix.** A hole holds back only the keys in it. A clock has no gaps, so whoever takes the sound edits covers the lost ones too, and must refuse their keys: serving them would show half a batch, or a replaced value.
So every member now takes a state delta with holes, as the last way: after a refusal, the sender's log, every other source, and six rounds in which the sender's repair got nowhere. Three things keep that rare and harmless:

- The log never drops an unsent edit. A disk that fills answers `disk_full`. The room that was kept for a resync is not needed now that [a refused member's edits leave first](bug-k5-refused-member-keeps-edits.md).
- [A repair may pool several copies](bug-k1-damaged-hub.md).
- A member that has a hole takes nothing more for stable. Without that, edits that had spread with the hole counted as stable, and their good copies in a log that was set aside were passed over.

`TestAHoleHoldsBackOnlyTheKeysInIt` and `TestUnsentEditsStayInTheLogThoughTheDiskFills` show it. The schedules no longer accept a loss in order to converge.

**What it costs.** Where some edits have no good copy in reach, every member refuses the hole's keys, and not only the damaged one. If a whole table is lost, that can be most keys. It lasts until a good copy turns up or the loss is accepted, and those members trim nothing meanwhile.
A member that had the only good copy, was away, and then needed a state delta itself takes the hole too. Unless the damaged member can backdate its repair, the operator must then accept a loss, which keeps all that this copy had.
A cut-off depot's disk fills sooner, since its unsent edits are on it twice.
