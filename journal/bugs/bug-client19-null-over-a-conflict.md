# Client19: Setting a field in conflict to null was ignored

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** The update succeeded, and the conflict stayed.

**Cause.** The field is missing from what the function sees, so null equalled what was there.

**Fix.** Each client also looks for the conflict's path in the function's result, and refuses with `unseen_conflict`.

**Test.** `updates beside a conflict` in `TestEveryClientPassesTheSuite`.

**Cost.** None.
