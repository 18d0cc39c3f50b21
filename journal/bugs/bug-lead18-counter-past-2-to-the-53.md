# Lead18: A label past 2^53 blocked a tablet's outbox

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** A tablet rounded such a label, and its write then waited for one that did not exist (D68).

**Cause.** Only a push's first number was bounded.

**Fix.** A push is refused if any of its labels, or of the names in its writes, has a counter of 2^53 or more. One that is stored already stays.

**Test.** `TestAMemberMakesNoPushThatATabletCouldNotRead` draws 600 odd pushes, and checks all that a pull then sends.

It left [Lead18b](bug-lead18b-a-stored-label-blocks-a-tablet.md).
