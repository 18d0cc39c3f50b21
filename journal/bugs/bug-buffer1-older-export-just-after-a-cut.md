# Buffer1: An export of 2.0 that is imported just after a cut doubles a counter

2027-01-09. Open. Found by a model that tested the fix of [Lead5c](bug-lead5c-export-of-a-cut-off-depot.md), which had caused it.

**How it showed.** A member's lines fell silent. Another added 10 to a counter, and was exported by the program of 2.0. The file was imported at the first before it had noticed the cut, and the count became 20 (D54, D26).

**Cause.** That fix removed the confirmation that had cured Lead5b. Its replacement guards only lines that name their increments. By reading, a CSV and an import at a member of 2.0 have the same gap.

**Fix.** None has been tried. The fix of Lead5c stays, since that bug was worse: it held for the whole of a cut, and this one holds for its first seconds.

**Test.** The scene Buffer1.
