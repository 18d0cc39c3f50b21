# Signal9: An edge's delete removed fields that a partial read never showed

2027-01-09. Fixed. Found by an independent tester, a model. The fix of [Probe4](bug-probe4-base-outside-a-partial-context.md) had caused it.

**How it showed.** A partial read at an edge showed a counter, and not the note in the patch that had set it. A delete with that context removed the note at every member (B4, D6).

**Cause.** The write names such a number as a part that it thins. A delete took any version that it named whole, since only patches had thinned before.

**Fix.** A delete takes a version whole only if its context has seen that. The tablet's twin was right.

**Test.** `TestAnEdgesDeleteAfterAPartialReadLeavesWhatThatDidNotShow`.

**Cost.** A home on release 2.0 still takes the whole patch, so members must be upgraded before edges, as the changelog says. That is [Signal9b](bug-signal9b-a-2-0-home-takes-a-thinned-patch-whole.md).
