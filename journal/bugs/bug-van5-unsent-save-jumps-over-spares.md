# Van5: A tablet's unsent save jumps over its spares

2027-01-09. Fixed. Found by a model that tested the fix of [Edge14b](bug-edge14b-tablet-drops-a-save-after-a-restore.md).

**How it showed.** A tablet saved after a backup, and again while its only member was being restored. The first save was then nowhere, and `flush()` succeeded (D64, G28).

**Cause.** Spares are outside the outbox, so the push called the second save its stream's oldest. The home took that as leave to skip the gap, before the tablet had learned of the restore.

**Fix.** An operation is the oldest only if no spare comes just before it, as at an edge.

**Test.** `TestATabletsSaveDuringARestoreDoesNotOvertakeItsSpares`.

**Cost.** One more lookup in a push, or a read of the spares' keys if the latest is another stream's.
