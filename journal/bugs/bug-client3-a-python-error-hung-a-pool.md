# Client3: A Python error in a worker hung its pool

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** `multiprocessing.Pool.map` never returned.

**Cause.** `DepotError` could not be unpickled, since its constructor takes more than its message.

**Fix.** It has a `__reduce__`.

**Test.** `TestAPythonErrorCanBeHandedToAnotherProcess`.

**Cost.** None.
