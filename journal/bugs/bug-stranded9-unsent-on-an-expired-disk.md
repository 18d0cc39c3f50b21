# Stranded9: an expired member whose disk has failed counts edits as unsent for ever

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** As in [Stranded3](bug-stranded3-unsent-on-a-failed-disk.md), but the member had expired. Its edits left, and `unsent_edits` never came to zero, which the runbook waits for. A shadow waits for that too, before it sends its next part.

**Cause.** Reports leave out what is stable. An expired member takes up no watermark until it has resynced, and this one cannot.

**Fix.** A member whose disk takes no edits counts its own that are under a neighbour's watermark as held by that neighbour, for as long as their link lasts.

**Test.** `TestAnExpiredMemberWhoseDiskTakesNoMoreKnowsThatItsEditsHaveLeft`.

**Cost.** None.
