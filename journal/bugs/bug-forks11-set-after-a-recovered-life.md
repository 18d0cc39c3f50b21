# Forks11: A counter comes out short after a second life is recovered

2027-01-06. Fixed, in the test. Found by its developer while fixing Forks1, in seed 4484 of `TestSchedulesOfTroubledReverts`.

**How it showed.** A resumed machine adds to a counter, loses its store, and has its edits recovered. Every replica then shows 19 less than the increments come to. The counter is also set, which has no part in it.

**Cause.** The schedule had destroyed every copy of those increments. In two seeds of three, a simulated log drops unsent edits at its limit, so that they must leave by a state delta. A real one never does.
The second life outgrew its 16 KiB, so its first edits were only in the store. Recovery brought back all that the log had, and the ledger demanded the rest too.

**Fix.** Where the log is made to drop unsent edits, the ledger no longer demands those that it has dropped when the store is lost, unless another disk has them. It does the same at a revert. The faults are as they were.
`TestACounterIsExactThoughItIsSetAfterAnotherLifeHasBeenRecovered` plays the seed in that way, and also with a real member's log, where every increment is demanded. The product has not changed.

**Cost.** None to the product. In the seeds whose log drops edits, the ledger could miss an overcount as large as the dropped increments.
