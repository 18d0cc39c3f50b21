# Lead5b: An import just after a cut doubles a counter

2027-01-09. Fixed. Found by the model that fixed [Lead5](bug-lead5-import-at-a-member-that-is-behind.md), as a case that its fix leaves.

**How it showed.** In a test. A count of 10 was exported at one member, and imported at another that had just been cut off and lacked it. It became 20 once the link healed (D54, D26).

**Cause.** Import trusts `Depot-Behind`, which a member sends only once it has noticed its cut.

**Fix.** Import first calls `GET /v1/status?confirm=true`. The member or edge answers once it has heard that it was caught up when the call began, or has found that it is behind.

**Test.** `TestAnImportJustAfterACutDoublesNoCounter`.

**Cost.** About one round before each import. An edge waits five seconds more, in which its parent notices a cut of its own at the default round. A member of 2.0 cannot confirm, and is trusted as before.

**Replaced** by the cure of [Lead5c](bug-lead5c-export-of-a-cut-off-depot.md).
