# Store5: An edge that was cut off while it made room hid its own writes

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fixes made after release 2.0.

**How it showed.** It refused all work. After `--accept-stale-data`, some 190 confirmed photos got 404 in the session that wrote them.

**Cause.** The fix of [Edge4](bug-edge4-full-edge-cannot-compare.md) guarded the released writes with the mark of an old disk, which Known2's fix lets the operator clear.

**Fix.** That of [Store4](bug-store4-full-edge-refuses-every-key.md): such writes are no longer released.

**Test.** `TestAFullEdgeShowsItsOwnWritesUntilItHasRoomForTheirRecords`.

**Cost.** [Edge4b](bug-edge4b-full-edge-with-many-keys.md) is open.
