# Lead5b: An import just after a cut doubles a counter

2027-01-09. Open. Found by the model that fixed [Lead5](bug-lead5-import-at-a-member-that-is-behind.md), as a case that its fix leaves.

**How it showed.** In a test. A count of 10 was exported at one member, and imported at another that had just been cut off and lacked it. It became 20 once the link healed (D54, D26).

**Cause.** Import trusts `Depot-Behind`, which a member sends only once it has noticed its cut.

**To avoid it.** Before an import, check that its member has the same `clock_digest` as every member that may hold those counters.

**Test.** `TestAnImportJustAfterACutDoublesNoCounter` is expected to fail.
