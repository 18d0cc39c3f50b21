# Edge14b: A tablet drops its own save when its only member is restored

2027-01-09. Fixed. Found by the model that fixed [Edge14](bug-edge14-lone-member-restored.md), as a case that its fix left.

**How it showed.** In a test. The only member was restored from a copy of its folder that was older than a save. The tablet then removed that document, so the save was nowhere (D64, G28).

**Cause.** A tablet let an operation go once every member had it.

**Fix.** It keeps [spares](../last-copies-at-edges.md), as an edge does. An install whose receipts lack them puts them back in the outbox, under their old labels.

**Test.** `TestATabletSendsItsSavesAgainToAnOnlyMemberThatIsRestored`, `TestATabletsSavesOutliveTheRestoreOfEveryMember`.

**Cost.** Up to 16 MiB of the browser's storage, for seven days, and one more put for each save. Full storage drops them.
