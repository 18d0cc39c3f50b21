# Access3b: A full member that restarts while it is cut off forgets a block

2027-01-09. Fixed. Found by the model that fixed [Access3](bug-access3-full-member-keeps-old-policy.md), as a case that its fix leaves.

**How it showed.** In a test. A member with no room at all heard of a block, and refused that person. It was cut off and restarted, and then let the person read (G34).

**Cause.** It could store neither the record nor `heard.json`, so the block was only in memory. It goes by its older records until it has a link.

**Fix.** Once a cluster declares anything, each member sets aside `heard-reserve`, which has two slots of 64 KiB that are written in place. What `heard.json` has no room for goes there. If that is too much for a slot, only its edits' dots do. After a restart the member then refuses tokens with roles until it has heard those again.

**Not chosen.** Keeping only the dots is simpler, but would shut out every crew at a cut-off depot for one block, even once it had room.

**Test.** `TestABlockOutlivesTheRestartOfAMemberThatHasNoRoom` and `TestAMemberThatHadNoRoomForWhatItHeardGoesByNoRoleUntilItHearsAgain`.

**Cost.** 128 KiB of disk. A disk that takes no write at all, such as a read-only one or a full one that copies on write, is the same whether or not the block was heard, so nothing can help there.
