# Known15b: A full member that is far behind cannot repair, and says that no copy is good

2027-01-09. Open. Found by the model that fixed [Known15](bug-known15-compaction-holds-the-reserve.md), as a case that its fix leaves.

**How it showed.** In a test. A member was full of live records, and behind by more than a quarter of its reserve. After one bit was damaged it said `no_good_copy`, though its peer was sound (D35, D52). That condition sends an operator to a salvage or a give-up.

**Cause.** A peer's copy can be used only once the clock covers it, and there is no room for those edits. The status does not tell that from having found no copy.

**To avoid it.** If a member says both `disk_full` and `no_good_copy`, give it room and let it catch up before you salvage or give up anything.

**Test.** `TestAFullMemberThatIsFarBehindDoesNotDenyThatAPeerHasAGoodCopy` is expected to fail.
