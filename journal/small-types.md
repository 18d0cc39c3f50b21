# Give each job of a large type a type of its own

2027-01-05. In force, but [an engine and its packages](engine.md) have replaced the parts of `Replica`.

**The problem.** `Replica` had grown to 104 methods, the LSM's `Tree` to 70, the API's `call` to 66, `Node` to 59 and `Store` to 54. A reader could not tell which fields a method needed, or which lock guarded them.

| option | outcome |
| --- | --- |
| Embed the parts, so that no caller changes | The methods would still all be the outer type's. Not built |
| A package for each part | Reading, writing and installing share the write lock, the clock and the log position. All of those would have had to be exported. Not built |
| **A named part for each job, which owns the fields that only it uses** | Chosen |

`Replica` now has a `reader`, a `writer`, a `trimmer`, a `writeLock`, `Transfers` and `Membership`, and is opened by a `recovery`. `Tree` has a `compactor`, `Node` a `folder`, and `Store` its `mirrored` tables.
A house rule fails any type with more than 50 methods.

**What it did not do.** Each part still points back at the whole, so the coupling is named and not removed. Nor did the product shrink. It had 26,982 lines of Go at `00cc468`, and 44,649 late in the work on version 1, since
documents, range repair, forks, dictionaries, the conflict index and upgrades were all added. [Replication alone](protocol-core.md) grew too. The aim of less machinery [was missed](where-the-lines-went.md).
