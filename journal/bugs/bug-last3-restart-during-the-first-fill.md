# Last3: A restart during the first fill waits for a stranger

2027-01-09. Fixed. Found by a model that tested [the rule for empty edges](../where-an-empty-edge-fills.md), which had caused it.

**How it showed.** A new edge was restarted during its first fill. It answered 503 until its second parent, which it had never met, was back (B16, D67).

**Cause.** The first parent had recorded the pull, so the edge took its own disk for a replacement.

**Fix.** An edge that no parent has heard of stores where it begins to fill. It goes on there after a restart, unless its folder is a copy, or that parent knows of a write or of a later visit elsewhere. A replaced disk still waits after a restart, as it does at its first start.

**Test.** `TestAnEdgeThatRestartsInItsFirstFillWaitsForNoOtherParent`, `TestACopyFromAnEdgesFirstFillWaitsForASilentParent`.

**Cost.** One sync before the first fill. A disk that is rolled back in place to that fill passes for a restart, as it does to any later time.
