# App10: A restored edge resumed a watch with no reset

2027-01-09. Fixed. Found in this round by an independent tester of release 2.0, a model, in the area of the clients and connectors.

**How it showed.** A mirror whose watch had broken in mid-batch kept a record that existed nowhere.

**Cause.** That of [Record5](bug-record5-event-id-before-its-state.md), at an edge.

**Fix.** The same: members and edges share the code that makes IDs.

**Test.** `TestEveryEventsIDCoversTheStateThatItShows` for that code, and this bug's scene in `TestEachFixedBugStaysFixed` for an edge.

**Cost.** None.
