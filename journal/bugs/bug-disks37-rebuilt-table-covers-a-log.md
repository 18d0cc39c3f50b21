# Disks37: a rebuilt table covered edits that were still to be put back

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** Two logs were set aside, one after the other, and then some retired origins were lost. The member's clock claimed edits of the first log that it had never put back, and the members did not converge.

**Cause.** [The rebuilding](bug-disks1-retired-origins-lost-twice.md) took every log but the last of a stale disk to have been recovered.

**Fix.** The node state says which of their edits the store has had, and only those are covered.

**Tests.** `TestEditsComeBackFromLogsThatWereSetAsideThoughTheRetiredOriginsAreLost`, and for the other side `TestEditsThatWerePutBackLongAgoStayDeletedThoughTheRetiredOriginsAreLost`.

**Cost.** One flush when a log stays after its recovery.
