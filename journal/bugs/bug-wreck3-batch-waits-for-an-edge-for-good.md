# Wreck3: A batch that waited for an edge was never entered

2027-01-09. Fixed. Suspected by a model that read the salvage, and shown by the model that fixed it.

**How it showed.** In a test. The list said to salvage once more when an edge had sent its write. That run listed the key again, with the rest of a crew's batch (D36).

**Cause.** The first run recorded the batch's other keys as withheld, which no later run enters. Those then held back the edge's key.

**Fix.** A key that is held back only for an edge's sake is not recorded, and its note says to salvage once more.

**Test.** `TestABatchThatWaitedForAnEdgeIsEnteredByTheNextSalvage`.

**Cost.** As with the edge's own key, an import against the note's advice is doubled by the next run.
