# Stranded10: a sound member on a full disk answers no reads for a whole outage

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A full member found a branch to rename, and went into a shadow to send its edits. Its link then dropped, and it answered nothing about keys until that came back. This came with the fix of [Stranded2](bug-stranded2-rename-needs-room.md), and was never released.

**Cause.** It left a shadow only for room, or once its edits had gone.

**Fix.** If its disk was answering, it goes back to that after ten rounds with no link. The next meeting finds the fork again.

**Test.** `TestAFullDiskAnswersReadsAgainIfItsLinkGoesWhileItIsInAShadow`.

**Cost.** None.
