# C4: An old disk after an accepted loss is taken for a fork

2027-01-05. Fixed. Found by an independent review of causality in release 1.0.

An accepted loss brought back a replaced value. A member then started from an old copy of its folder, and asked a peer about its last batches. The peer had no trail, saw the value that one of them had replaced, and
called that another branch. The member's later edits spread again under new dots, so deleted records returned far outside the lost range.

Inside the range of an accepted loss, a replaced version that is still there now says nothing. `TestAnOldDiskAfterAnAcceptedLossIsNoFork` shows it. It costs nothing.
