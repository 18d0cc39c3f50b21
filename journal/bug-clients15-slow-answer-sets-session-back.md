# Clients15: A slow answer set a client's session back

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes. A write waited for copies while a second was acknowledged. Its answer then replaced the later session. The member was restored from a backup between the two, and the client missed its second write with no `session_lost`.

**Cause.** All three clients, and the console, kept the session of the last answer to arrive.

**Fix.** [The API](../docs/api.md#sessions) now says which bytes of a session order it; release 1.0 has the same ones. When calls overlap, a client keeps the later. An answer that nothing overlapped is always taken, since it may be another member's or another disk's.

**Test.** `TestASlowAnswerDoesNotSetASessionBack`.

**Cost.** Eight bytes of a session are no longer opaque.
