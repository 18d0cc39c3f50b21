# Clients32: Python kept half of a session, and was refused for good

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes. A connection closed in the middle of an answer's `Depot-Session`. Every later call of that client got 400.

**Cause.** `http.client` takes the end of the stream for the end of the headers, and the session was kept at once.

**Fix.** It is kept only once the body has been parsed, or a watch has its first line.

**Test.** `TestPythonKeepsNoSessionFromAnAnswerThatIsCutInItsHeaders`.

**Cost.** None.
