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

## Cursors that nobody uses

The first version was timed with a query that fitted in one page, and an independent tester found it still slow: 40 and 76 ms. A queue is usually polled for its first page, and the cursor is never used.
Each of those cursors could see that moment's open orders, so the tree kept them for two minutes, in the very range that the next poll walks.

| option | |
| --- | --- |
| a shorter lease until a cursor's first use | breaks the promise of two minutes |
| write a dead entry to a table of its own while there is a lease | a second write for each removal, and a new layout |
| **before a rewrite, move the leases to the tables as they are, and let the tree forget them** | chosen |

Such a set of tables keeps no memtable, and goes with its last lease. An index keeps at most eight, so a queue that is polled without end is cleared about every 15 s.
They take disk and descriptors meanwhile, which for a cursor that is followed for its whole hour can be as much again as the index.

## Figures

400,000 orders were opened and closed at a member with one core, on a busy machine. Ten stayed open, and were asked for twelve times, half a second apart.

| | release 3.0 | now |
| --- | --- | --- |
| straight after the last closing, the first two queries | 63 to 90 ms | 105 to 124 ms |
| the other ten | 63 to 113 ms | 1.4 to 4.5 ms |
| ten seconds after the last closing | not run | 1.4 to 2.1 ms |
