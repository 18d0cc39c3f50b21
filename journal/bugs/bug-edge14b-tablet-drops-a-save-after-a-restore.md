# Edge14b: A tablet drops its own save when its only member is restored

2027-01-09. Open. Found by the model that fixed [Edge14](bug-edge14-lone-member-restored.md), as a case that its fix leaves.

**How it showed.** In a test. The only member was restored from a copy of its folder that was older than a save. The tablet then removed that document, so the save was nowhere (D64, G28).

**Cause.** A tablet lets an operation go once every member has it, and keeps no spares or orphans.

**To avoid it.** Give a cluster that has tablets at least two members.

**Test.** `TestATabletSendsItsSavesAgainToAnOnlyMemberThatIsRestored` is expected to fail.
