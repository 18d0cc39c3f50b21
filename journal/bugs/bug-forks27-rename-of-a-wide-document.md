# Forks27: A rename left the offsets of a wide document as they were

2027-01-06. Fixed. Found by its developer while fixing [Forks24](bug-forks24-repair-keeps-an-old-name.md), by reading. The cause is in release 1.0 too.

**How it showed.** A member held a resumed machine's new increments of a counter, in a document of over 32 KiB, and set that counter. After the rename it showed 5 where a small document showed 105.

**Cause.** The set keeps its dot, and the rename changes the offset in its value, by a change that removes the dot and adds it again. The fold of a wide record then took the head of the new version, and the value of the old.
A repair and a replay of the log put a version back by the same kind of change.

**Fix.** The value comes from the operand whose version the fold keeps.

**Test.** `TestARenameChangesTheOffsetsInAWideDocument`.

**Cost.** Nothing.
