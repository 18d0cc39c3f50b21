# User7b: A tablet that is evicted before its hand-over repeats a save of its former edge

2027-01-09. Open. Found by the model that fixed [User7](bug-user7-former-edges-keys-after-eviction.md), as the case that its fix leaves.

**How it showed.** In a test. A tablet took four pads with an idempotency key, and sent that. With no link, it was given another edge's token, closed and evicted. The page repeated the save, and eight pads were taken (G29).

**Cause.** Only the lost store knew that the two names were one tablet's. The members and the empty store are in the same state if another tablet, under the second name, uses the same key for a save of its own. That save must be made.

**What failed.** A member was made to give a new store the digests of every edge. This bug's test then passed. But in the twin history, another tablet's own save under the same key was acknowledged and never made: four pads were taken, and not eight (B1). It was not kept.

**Why no rule at the members or in the store can do better.** The two histories give them the same state and the same input. G29 wants no write in one, and B1 wants a write in the other. A refusal is true in both, but it would refuse a sound tablet's first save for 30 days, and show it the keys of other edges.
A cure needs input from outside the evicted store: the page or the operator would have to name the former edge. That has not been built.

**Test.** `TestATabletEvictedBeforeItsHandOverKnowsTheKeysOfItsFormerEdge` is expected to fail.
