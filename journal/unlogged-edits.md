# A second copy of unlogged edits

2027-01-09. In force.

## The problem

A repair makes up the member's clock from copies and the log (R13). Two kinds of own edit are in no log: those that were unsent at a migration, and those of a salvage of over 24 MiB.
Until they had spread, one bad block could not be repaired, and the hole went to every member with them: [Ops6](bugs/bug-ops6-migrated-edit-has-one-copy.md), [Ops8](bugs/bug-ops8-migrated-member-cannot-repair.md) and [Lead9](bugs/bug-lead9-large-salvage-has-one-copy.md).

## The options

Only the last three were built.

| option | verdict |
|---|---|
| Put the edits in the log | Old batches cannot be turned into new ones. A salvage's would be replayed one by one, and peers would show part of it. |
| Keep `stage-local/` | Its tables are hard links to the store's, so they are no second copy. |
| Copy the unsettled tables at a migration | It would not help a folder that release 2.0 has converted, and an old edit may have left no record there. |
| Convert the range from `before-2.0` again | Chosen. That folder has exactly the clock at which the log begins, so it is an ordinary copy. It is not used in a later generation, which may have given the range up. |
| Write a salvage's changes to a table of their own | Chosen. The table has the clock that they follow. A replay applies it as soon as the draft covers that clock, and so before any edit that has seen them. |
| Copy a restored store | Chosen, since a restore begins an empty log too. Copying only its unsettled records would take less room, but a repair needs whole ranges at one clock. |
