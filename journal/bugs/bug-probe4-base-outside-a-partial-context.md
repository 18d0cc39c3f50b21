# Probe4: A partial read shows a counter's base, and its context does not cover that

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of View10c.

**How it showed.** A read that said `partial` showed a counter as 101. Removing it with that context left 100, and setting it gave a conflict with 100 (D27).

**Cause.** The read takes the base from a patch that it has not merged. A context covers a patch whole, so it cannot cover that one without the fields that were not shown.

**Fix.** The context names that one part, as a ban of its path and dot. A write repeats a context's bans only within its own scope, so the patch's other fields stay. An edge's write carries no bans, and names the part by its number, as it does a beaten `$max`. No encoding changes. A tablet never reads in part.

**Tests.** `TestAPartialReadHasSeenTheNumbersThatItsCountersWereSetTo`, `TestAnEdgeReplacesTheNumberThatAPartialReadShowedInACounter`, and this bug's scene.

**Cost.** The path of each such counter, in a partial read's context.
