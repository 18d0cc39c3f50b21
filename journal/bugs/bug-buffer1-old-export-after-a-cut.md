# Buffer1: A CSV or an export of 2.0 that was imported just after a cut doubled a counter

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of [Lead5c](bug-lead5c-export-of-a-cut-off-depot.md), which had caused it.

**How it showed.** A member's lines fell silent. Another added 10 to a counter, and was exported by the program of 2.0. The file was imported at the first before it had noticed the cut, and the count became 20 (D54, D26).

**Cause.** Such a file names no increments, and that fix removed the confirmation which had cured Lead5b for any file.

**Fix.** A site's status has `in_touch_seconds`: how long ago it surely had all that most members had. At the first number that names no increments, import asks until that time is later than its first question, or the site says that it is behind.

The old confirmation had two faults. It waited inside one call, which long rounds outlasted (Last6), so the wait is now the client's. And an edge allowed its parent five seconds to notice a cut (Last2), where it may take 13 rounds. The parent now says how long in its hello, as `cut_notice_ms`.

**Tests.** `TestAnImportJustAfterACutDoublesNoCounter`, for three sites and three kinds of file, `TestAnImportAtAnEdgeAllowsForItsParentsLongRounds`, and this bug's scene.

**Cost.** An import of such numbers waits once: for about a round, for nine where most members are not neighbours, and for some 15 at an edge. A site of 2.0 cannot confirm, and is trusted as it was by 2.0's import. A parent of 2.0 is taken to have the default round.

**What remains** is [Buffer1b](bug-buffer1b-old-export-of-a-cut-off-depot.md).
