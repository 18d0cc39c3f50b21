# Access3b: A full member that restarts while it is cut off forgets a block

2027-01-09. Open. Found by the model that fixed [Access3](bug-access3-full-member-keeps-old-policy.md), as a case that its fix leaves.

**How it showed.** In a test. A member with no room at all heard of a block, and refused that person. It was cut off and restarted, and then let the person read (G34).

**Cause.** It could store neither the record nor `heard.json`, so the block was only in memory. It goes by its older records until it has a link.

**To avoid it.** Free some room on a full member, and let it catch up, before you restart it.

**Test.** `TestABlockOutlivesTheRestartOfAMemberThatHasNoRoom` is expected to fail.
