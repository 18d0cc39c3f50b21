# Yard3: An honest ban put a write in doubt

2027-01-09. Fixed. Found by a new independent tester, a model, that was trying to break this round's fixes in the area of edges.

**How it showed.** A client read a cut-off stand-in's remaking, and replaced it at the home. The stand-in lost its disk. The write then waited for an operator, and so did all that followed it (D67).

**Cause.** [The guard against forged pushes](bug-known1-forged-bans.md) took any ban of an unmade label for a forgery. Since parents stand in, a signed context can leave one too.

**Fix.** A member that lets a push replace labels for which it has no receipt marks the key, with a reserved record in the same batch. A home doubts a ban only in a marked key. Otherwise it makes the write, and the ban hides it.

A write still waits in doubt if the honest ban came in another edge's push, or if its key was marked earlier. A ban that was forged at a member of release 2.0 has no mark, and takes effect as it did in that release.

**Test.** `TestAWriteWhoseLostRemakingWasReplacedAtAMemberIsNotInDoubt`. `TestAWriteWhoseLabelWasClaimedAcrossACutNeedsNoOperator` holds the other side.

**Cost.** A small permanent record for each marked key.

**What failed.** These lost by argument. To drop the guard brings back a loss. A flag in the ban needs a new encoding. A mark for each stream is more exact, but one forged push could then leave any number of records.

**Since then** [vouchers](../vouchers.md) have replaced the guard and its marks, so no ban puts a write in doubt.
