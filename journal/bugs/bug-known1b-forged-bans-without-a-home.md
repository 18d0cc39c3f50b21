# Known1b: A forged push erased another edge's unsent writes once their home could not vouch for them

2027-01-09. Fixed. Found by the model that fixed [Known1](bug-known1-forged-bans.md), as a case that its fix left.

**How it showed.** In a test. A push with one edge's token banned the next labels of another edge's stream. That edge's acknowledged write left its outbox, and was at no member (D64). This took a home that had lost its disk or been removed, or a ban made across a cut and then a stand-in.

**Cause.** Only a stream's home, on its first disk, knows that a label was never made. To any other member, a forged ban looked like the true ban of a lost write.

**Fix.** A parent signs each label that it shows an edge. A push bans a label that no receipt covers only if it has that [voucher](../vouchers.md). The question to the home, the marks on keys and the doubt of a banned write have all gone.

**Test.** `TestNoPushRemovesTheUnsentWritesOfAHomeThatHasLostItsDisk`, `TestNoPushRemovesTheUnsentWritesOfARemovedHome` and `TestAStandInKeepsAWriteWhoseLabelWasClaimedAcrossACut`. `TestAnUnblockedWriteReplacesAFirstMakingThatABackupBringsBack` holds the other side.

**Cost.** See [the decision](../vouchers.md#what-it-costs).
