# Query1: Queries answered wrongly after a large state delta

2027-01-09. Fixed. Found by reading the code.

**How it showed.** After a state delta of over 100,000 keys, a query got 200 and missed matches until the index had checked those keys. The guide promised 503.
A smaller delta did the same on a full disk, during a first build, or while some records could not be read.

**Cause.** [A delta's keys](../indexes-under-load.md#a-state-delta) went into a second list, `Stale`. A query waited for a short list, but was refused only by the first, `Unchecked`.
Every test's delta was small enough to be waited for.

**Fix.** A query is refused while either list has keys under its prefix.

**Test.** `TestAQueryThatDoesNotWaitForAStateDeltaIsRefusedOrRight`.

**Cost.** None beyond what the guide had said.
