# Edge14c: An edge's delete is undone when every member is restored

2027-01-09. Open. Found by the model that fixed [Edge14](bug-edge14-lone-member-restored.md), as a case that its fix leaves.

**How it showed.** In a test. An edge deleted a value, and all three members were then restored from an older backup. The value came back at the edge, whose disk had lasted (D64).

**Cause.** An edge keeps spares only under an only member, and only up to `--log-limit`. Without one, a delete leaves nothing to send again or to keep as an orphan.

**To avoid it.** After restoring every member, repeat the deletes that were made at edges since the backup.

**Test.** `TestAnEdgesDeleteOutlivesTheRestoreOfEveryMember` is expected to fail. A delete that is older than the spares has no test of its own.
