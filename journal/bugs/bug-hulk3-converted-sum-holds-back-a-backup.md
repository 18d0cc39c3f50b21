# Hulk3: A counter that no unsent edit had touched held back a backup's unsent edits

2027-01-09. Fixed. Found by a model that traced [Ops2c](bug-ops2c-format-1-lists-a-replaced-value.md).

**How it showed.** The salvage of a restored backup of format 1 listed all five keys of its unsent edits, and entered none (D25, D26).

**Cause.** With no log, a listed key holds back the batches that may have written it. A sum whose dot the cluster's clock lacks counted as the trace of such a batch. But no clock covers the dot of a converted sum, or of an edge's.

**Fix.** A sum that the cluster's record has is no such trace.

**Test.** `TestASalvageEntersTheUnsentEditsOfRelease1`, which now allows no key to be held back.

**Cost.** None to a running member, since only a salvage has changed. It was not measured.
