# Rewrite an index where walks lose time, and when it falls quiet

2027-01-10. In force.

**The problem.** Ten open orders took up to 217 ms to find once 400,000 had closed. A removed entry stays until its partition is rewritten, and the tree decides that by its total bytes.
The range of open orders was nearly all dead, and the tree as a whole was not. Every query also kept all that died in the next two minutes, even if it had given out no cursor.

| option | |
| --- | --- |
| let a flush cancel an entry against its removal | helps only an entry that lives for less than a memtable, and needs a flag that release 3.0 cannot read |
| remember the dead spans in memory, and seek past them | with keys in random order each new order splits a span, and a seek costs as much as a hundred steps |
| keep a sparse range's live entries in memory | a second copy of the index, and nothing ever leaves the disk |
| **count the steps that walks waste, and rewrite the partition once they come to an eighth of its entries** | chosen |

That alone leaves the first few queries slow. So the entries are also rewritten when an index has removed a quarter of them, and then none for a second.
A scrub has the whole index rewritten if it has removed any, so a term outlives its value by at most the time between two scrubs, unless a cursor can still see it.

An entry's history now keeps only the states that some lease can see, where it kept all since the oldest. A query that ends in one page ends its lease.

