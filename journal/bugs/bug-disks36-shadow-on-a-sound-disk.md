# Disks36: damage that edit recovery met left a writable disk for a shadow

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A member had set its log aside, and its edit recovery came to a lost page of retired origins. It said that its disk was read-only, and answered nothing until it was restarted.

**Cause.** Any failure of the replica during a round's recovery was taken for a disk that takes no writes. A read that failed for a moment there had the same path.

**Fix.** A failure after which the replica is opened again makes no shadow.

**Test.** `TestEditsComeBackFromLogsThatWereSetAsideThoughTheRetiredOriginsAreLost`.

**Cost.** None is known.
