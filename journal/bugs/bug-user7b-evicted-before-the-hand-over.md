# User7b: A tablet that is evicted before its hand-over repeats a save of its former edge

2027-01-09. Open. Found by the model that fixed [User7](bug-user7-former-edges-keys-after-eviction.md), as the case that its fix leaves.

**How it showed.** In a test. A tablet took four pads with an idempotency key, and sent that. With no link, it was given another edge's token, closed and evicted. The page repeated the save, and eight pads were taken (G29).

**Cause.** Only the lost store knew that the two names were one tablet's. The members and the empty store are in the same state if another tablet, under the second name, uses the same key for a save of its own. That save must be made.
No fix has been tried in code. One would need the page or the operator to name the former edge.

**Test.** `TestATabletEvictedBeforeItsHandOverKnowsTheKeysOfItsFormerEdge` is expected to fail.
