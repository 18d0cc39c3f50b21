# Preload1: The judge took a salvage's delete for an invented edit

2027-01-09. In force. Found by the recorder. It is no bug of the store.

**How it showed.** `--faults all` failed on seed 184867908: a feed listed a delete of `b/067/00`, which no client had made.

**Cause.** Every member had lost the dictionary, so a salvage listed that value and removed it, as it should. The judge allowed such a delete only of a key with a recorded write, and the writes that train the dictionary are not recorded.

**Fix.** For a key with no recorded write, the judge demands that a salvage at that member listed it as undecodable. A second reader, a model, agreed on the cause, and had the rule narrowed to those keys and to a salvage of the same phase.

**Test.** The kept record passes when it is judged again. Two of the judge's stories, under `feed-invented`, have the case.
