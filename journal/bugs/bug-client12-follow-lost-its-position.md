# Client12: depot changes --follow ended without its position

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** After an outage nobody could go on from where it had stopped.

**Cause.** It returned the error before it printed the position.

**Fix.** It prints the position then too.

**Test.** `TestAReaderOfTheFeedIsGivenItsPositionThoughTheMemberGoesDown`.

**Cost.** None.
