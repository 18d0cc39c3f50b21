# Last4: A lost view stops the outbox while another parent is down

2027-01-09. Fixed. Found by a model that tested [the rule for empty edges](../where-an-empty-edge-fills.md), which had caused it.

**How it showed.** An edge's manifest was damaged while its second parent was down. It neither filled again nor sent its writes (B2, D67).

**Cause.** The edge had yet to pull any edit, so its clock was empty. It took that for the sign of a new disk.

**Fix.** An empty clock counts like any other, if the edge has had a view and has never gone backwards.

**Test.** `TestAnEdgeThatLosesAnEmptyViewWaitsForNoOtherParent`.

**Cost.** None.

**What is left,** by reading. An edge with no view pushes nothing until it has refilled. With an empty clock and an earlier loss, it still waits for the silent parent.
