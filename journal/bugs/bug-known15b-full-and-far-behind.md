# Known15b: A full member that is far behind cannot repair, and says that no copy is good

2027-01-09. Fixed. Found by the model that fixed [Known15](bug-known15-compaction-holds-the-reserve.md), as a case that its fix leaves.

**How it showed.** In a test. A member was full of live records, and behind by more than a quarter of its reserve. After one bit was damaged it said `no_good_copy`, though its peer was sound (D35, D52). That condition sends an operator to a salvage or a give-up.

**Cause.** A peer's copy can be used only once the clock covers it, and there is no room for those edits. The status does not tell that from having found no copy.

**Fix.** A full member to which a peer has offered a copy says `records_damaged` and `disk_full`. It still refuses those keys until it has room for the edits that it lacks, as it must: a range that was ahead of its clock would give contexts that cover unseen writes.

**Test.** `TestAFullMemberThatIsFarBehindDoesNotDenyThatAPeerHasAGoodCopy`.

**Cost.** If that copy proves not to be enough, the member says so only once it has room.
