# User7: An evicted tablet repeats a save that it made as another edge

2027-01-09. Open. Found by an independent tester, a model, that was trying to break this round's fixes.

**How it showed.** As `van-3`, a tablet took four of ten pads with an idempotency key. It was given `van-4`'s token, and was then evicted. The page repeated the save, and two pads were left. Release 2.0 does the same.

**Cause.** [The members list digests](../tablet-keys-at-members.md) by edge, and a new store reads only those of its present token. The former token went with the store.

**Fix.** None has been built. These were rejected by argument:

| option | why not |
|---|---|
| Keep former tokens in memory, and read each edge's list | It fails if no tab is open at the eviction, or the token is revoked. Another device may be `van-3` by then, and its keys could swallow this one's saves. |
| List every edge's digests | It shows an edge what others have saved, and two tablets that choose one key lose a save. |
| Have the members note, at the first pull with the new token, which edge the tablet was and until when | This looks right, but needs a new reserved record and a change to the pull. |

**Test.** `TestAnEvictedTabletKnowsTheKeysOfItsFormerEdge`, which is expected to fail.
