# Client13: A session did not cover what a watch had shown

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** After a restore, a client read older data than its watch had shown, with no `session_lost`.

**Cause.** Only the session with which the stream began was kept.

**Fix.** Each client merges the session in each event's ID into its own.

**Test.** `watched sessions` in `TestEveryClientPassesTheSuite`.

**Cost.** A comparison for each event.
