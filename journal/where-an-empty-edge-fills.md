# An empty edge waits for a parent that does not answer

2027-01-09. In force.

## The problem

An empty site cannot say what it has shown. If its last parent was silent, it filled from another, and went backwards: [Yard5b](bugs/bug-yard5b-last-parent-out-of-reach.md), [App9b](bugs/bug-app9b-repeat-after-a-refill-across-a-cut.md).

## The design

While a listed parent is silent, a site fills only in these cases.

| case | edge | tablet |
| --- | --- | --- |
| the parent in reach has caught up with every member since the site was emptied | yes | yes |
| no parent in reach has heard of the site | yes | yes, unless its open tab followed another |
| the parent in reach was the last, as far as it knows | no | likewise |
| `--accept-stale-data`, or a list of one parent | yes | yes |

An edge's new disk has an operator beside it. An eviction has none, so a tablet does not wait for a second parent that it is not known to have used. That and the second row leave [Keep2](bugs/bug-keep2-a-visit-that-nobody-in-reach-knows-of.md).

Among the parents that answer, the latest recorded pull wins, and never the order of the list: [Van6](bugs/bug-van6-restart-passes-for-a-visit.md). A parent on release 2.0 cannot answer: [Van4](bugs/bug-van4-last-parent-cannot-be-asked.md).

## What was rejected, by argument

- **Filling at once, and refusing only keyed saves.** Reads would still go backwards, and a page that keys every save could do nothing either.
- **Undoing a doubled save once the cut heals.** The wrong count would have been read by then.
- **Waiting for the silent parent alone.** An edge whose line to it is down would wait though the members are linked, or have removed it.
