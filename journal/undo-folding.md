# Make no more folds of counters, and let them grow

2027-01-05. In force, but counters are now [in the header](headers-and-ranges.md), and only [a migration](migration.md) reads a fold.

**The problem.** A [fold](counters.md) put one total in place of a counter's running sums, and so forgot what each run had added. Any ended run may come back from a backup with a later sum, and the right total is then the old one,
less that run's old amount, plus its new one. So a small fold cannot always be exact. It gave wrong totals in seven ways, two of them with no fault: D3, D4, D5, D7, D8, O13 and P12 under [bugs](bugs/README.md).

**The options.**

- Keep each folded run's amount in the record. That is exact, but each seal begins a new series at every active depot, so it is larger than not folding.
- Fold only very large documents. That hides the same defects from the tests.
- Make no folds. This was chosen: a large counter is a lesser bug than a wrong one.

**What was done.** The code that made seals and folds has gone, with the roll call that served it. The code that reads them stays, since stores hold them and a peer of release 1.0 still makes them. The tests of `internal/document` keep a copy of the old maker, to play that peer.

**What it costs.** A counter keeps about 50 bytes for each run of each depot that has changed it, for good, so a document's limit on those comes sooner (D10). The promise that a quiet counter is one number is withdrawn.
D12, that a restart forgot which counters to fold, falls with it, and is not a fix.

**What stays.** A fold that release 1.0 has made has lost those amounts, and nothing can bring them back. Its own generations stay open to D3, D4, D7, O13 and P12.
