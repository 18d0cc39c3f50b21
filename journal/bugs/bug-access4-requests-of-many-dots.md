# Access4: One push or pull exhausted a member

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of access.

**How it showed.** A request that named 3.7 million dots took a member of 128 MiB to 700 MiB.

**Cause.** Only a request's bytes were bounded, and a dot of nine bytes costs over a hundred.

**Fix.** The lists' items are counted before they are read. A push may have a million, and a pull 300,000. A pull with long clocks also holds their cost in the budget.

**Test.** `TestARequestOfTooManyDotsIsRefusedUnread`.

**Cost.** None: no edge accepts an operation that large.

**Rejected.** Refusing whatever is beyond the member's share of `--memory`. A write that an edge has acknowledged could then never be pushed.
