# Let the parent guess what a returning edge lacks

2027-01-08. In force.

A return may cost 1.3 times what the changed records need. At 92 bytes a record, that leaves 27 bytes for each change.

| option | bytes for each change, if 1% have changed | if 10% have | |
| --- | --- | --- | --- |
| the hash of every record | 800 | 80 | by arithmetic |
| hashes of ranges, and then of their records | 160 | 50 | by arithmetic |
| a tree of hashes, in many rounds | 64 | 40 | by arithmetic |
| only what is newer than the edge's clock | 0 | 0 | wrong: it misses trimmed deletes |
| **that, and a sketch of the rest** | 19 | 13 | measured, with 800,000 records |

The parent knows how many held records it has not skipped, and no more than those can have been deleted. So it can size the sketch, and one round is enough.
The clock is only a hint: nothing is installed unless the sketch matches. The list of hashes stays, for a cut fill, new prefixes and a failed sketch.

| records | changed | bytes over what those need | runs |
| --- | --- | --- | --- |
| 800,000 | 1% | 1.20 | 1 |
| 800,000 | 10% | 1.14 | 1 |
| 100,000 | 1% | 1.39 | 3 |
| 100,000 | 10% | 1.16 | 3 |
| 100,000 | 100% | 1.00 | 3 |

The small case misses, since a clock of 600 origins crosses the line five times.

- **Peeling the cells in one sweep failed** on 80% of full sketches. Cells have no checksum, so a false hash was toggled in and out for good. A queue lets the true ones go on meanwhile.
- **A change that leaves no dot,** such as the deletion of one sibling, needs a second guess. Many of them overflow the sketch, and cost every hash. A tablet makes no second guess.
- **A record with an edge's increment is always sent,** since no clock covers a label.

## Small sketches

With three parts, two of 21 hashes shared all their cells in 0.34% of trials, and the edge then sent every hash. A story met that. Four times the room only cut it to 0.08%.
A sketch of under 256 cells now has six parts, and failed in none of 50,000 trials at each of six fillings. A full one just above that size still fails in 1.4%, which costs bytes and no answer.
