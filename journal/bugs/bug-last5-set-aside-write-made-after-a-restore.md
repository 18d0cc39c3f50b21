# Last5: A write that was set aside is made after a restore

2027-01-09. Fixed. Found by a model that tested the fix of [Edge14c](bug-edge14c-delete-lost-with-every-member.md), which had caused it.

**How it showed.** An edge's write was set aside, entered by hand, and later deleted. Every member was restored from an earlier backup, and the first write came back for good (B10, D64).

**Cause.** The operation stayed whole as a spare. A push left out its writes only if the home doubted it, and the restored home did not.

**Fix.** An operation that has been set aside is always sent without its writes.

**Test.** `TestAWriteThatWasSetAsideIsNotMadeAfterARestore`.

**Cost.** After the restore the operation is pending again, so the edge may show its value until the home has answered the push.

`--remake` no longer makes an operation that has been set aside. Tablets have not been checked for this bug, nor for Last1.
