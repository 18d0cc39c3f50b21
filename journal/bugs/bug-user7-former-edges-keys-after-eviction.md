# User7: An evicted tablet repeats a save that it made as another edge

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes.

**How it showed.** As `van-3`, a tablet took four of ten pads with an idempotency key. It was given `van-4`'s token, and was then evicted. The page repeated the save, and two pads were left. Release 2.0 does the same.

**Cause.** [The members list digests](../tablet-keys-at-members.md) by edge, and a new store read only those of its present token.

**Fix.** At its first link under a new name, a tablet adds its digests to that name's list. A member gives out such a digest only once its save has been made. Until then, an open tab keeps the former token in memory, and a new store reads that list too.
A store that is evicted with no tab open, before that hand-over, leaves nothing that joins the two names: [User7b](bug-user7b-evicted-before-the-hand-over.md).

**Rejected.** Listing every edge's digests shows an edge what others have saved. A note of the former name and a time misses the saves that are sent later, and needs chains.

**Test.** `TestAnEvictedTabletKnowsTheKeysOfItsFormerEdge`.

**Cost.** One request for each 11 keys, in the background, at a change of name.
