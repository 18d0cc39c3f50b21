# Client15: Go's UpdateDoc swapped a zero and a null in an array

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** Setting the first of `[null,0,3]` in a `[]float64` stored `[2,null,3]`.

**Cause.** Elements were matched with stored ones by how the type shows them, and it shows null as 0.

**Fix.** The rule of [App1](bug-app1-a-zero-was-not-saved.md) covers elements too: an update that leaves a zero which may stand for a null is refused.

**Test.** `TestUpdateDocNeverSwapsAZeroAndANull`.

**Cost.** Such an array needs a type like `[]*float64`.

**Rejected.** Matching by position first goes wrong when an element is inserted or removed.
