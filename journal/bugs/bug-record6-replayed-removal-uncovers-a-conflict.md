# Record6: A replayed removal uncovered a conflict that was never listed

2027-01-09. Fixed. Found in this round by an independent tester of release 2.0, a model, which checked a record of requests against the promises.

**How it showed.** After one short cut, a member with 16 MiB of memory showed a conflict in a read, and did not list it at a lag of 0.

**Cause.** That of [Promise6](bug-promise6-delete-uncovers-a-conflict.md), with no state delta: the member was too busy to read the record, and the sweep passed over it.

**Fix.** That of [Promise2](bug-promise2-sweep-passes-over-a-conflict.md), which was made before this was found. Forgetting the clock at each install would have missed it.

**Test.** This bug's scene in `TestEachFixedBugStaysFixed`.

**Cost.** None.
