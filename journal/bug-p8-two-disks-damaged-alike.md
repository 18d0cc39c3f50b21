# P8: The same bad block at two members held back all their edits

2027-01-05. Fixed. Found by the promise check of release 1.0.

**How it showed.** Two members that had only each other lost the same block, once those edits had left both logs. Their disks had room. None of their edits reached a third until an operator accepted a loss.

**Cause.** Neither could repair the other, and a sound member took no state delta that has a hole.

**Fix.** [A hole holds back only the keys in it](bug-s8-a-hole-holds-back-edits.md).

**Test.** `TestAHoleHoldsBackOnlyTheKeysInIt`.

**Cost.** The third member refuses the hole's keys too, until a good copy turns up or the loss is accepted.
