# P8: The same bad block at two members held back all their edits

2027-01-05. Open. Found by the promise check of release 1.0.

**How it showed.** Two members that had only each other lost the same block, once those edits had left both logs. Their disks had room. None of their edits reached a third until an operator accepted a loss.

**Cause.** Neither could repair the other, and a sound member took no state delta that has a hole.

**Release 1.1's fix.** [A hole held back only the keys in it](bug-s8-a-hole-holds-back-edits.md), and the third member refused those keys too. That let holes spread to sound members, which was the cause of P3.

**Why it is open again.** In release 2.0 a member with a hole sends no state delta. [The check of the new core](check-of-the-new-core.md) found that this brings the scene back.
It breaks the promise that a write reaches every reachable replica with no operator's act. The members say `no_good_copy`, and a salvage at the third loses nothing sound.
A cure would have to hand over the readable records without raising the asker's clock, which is what a salvage does by hand.

**Tests.** `TestSoundEditsLeaveTwoMembersThatHaveLostTheSameBlock` is expected to fail. `TestASalvageFreesTheSoundEditsOfTwoMembersThatHaveLostTheSameBlock` plays the way out.
