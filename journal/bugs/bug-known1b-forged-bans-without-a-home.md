# Known1b: A forged push erases another edge's unsent writes once their home cannot vouch for them

2027-01-09. Open. Found by the model that fixed [Known1](bug-known1-forged-bans.md), as a case that its fix leaves.

**How it showed.** In a test. A push with one edge's token banned the next labels of another edge's stream. That edge's acknowledged write left its outbox, and was at no member (D64). This takes a home that has lost its disk or been removed, or a ban made across a cut and then a stand-in.

**Cause.** Only a stream's home, on its first disk, knows that a label was never made. To any other member, a forged ban looks like the true ban of a lost write.

**To avoid it.** Revoke a lost or stolen edge's token at once, and give edges that you do not trust prefixes that no other edge writes.

**Test.** `TestNoPushRemovesTheUnsentWritesOfAHomeThatHasLostItsDisk`, `TestNoPushRemovesTheUnsentWritesOfARemovedHome` and `TestAStandInKeepsAWriteWhoseLabelWasBannedAcrossACut` are expected to fail.
