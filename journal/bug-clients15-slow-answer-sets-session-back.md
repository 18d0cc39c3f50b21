# Clients15: A slow answer set a client's session back

2027-01-06. Open, and narrowed.

**How it showed.** Found by an independent tester of the clients, on real processes. A write waited for copies while a second was acknowledged. Its answer then replaced the later session. The member was restored from a backup between the two, and the client missed its second write with no `session_lost`.

**Cause.** All three clients, and the console, kept the session of the last answer to arrive.

**Fix.** [The API](../docs/api.md#sessions) now says which bytes of a session order it; release 1.0 has the same ones. When calls overlap, a client keeps the later. An answer that nothing overlapped is always taken, since it may be another member's or another disk's.
A tester of that fix found that positions do not order two incarnations, if the member was restored between them. So of those the client keeps the earlier, which the next call checks.

**What is left.** If the member only restarted between two overlapping answers, and is then restored before the client's next call, it is the later session that would show the loss. Keeping the last to arrive, as before, missed that in one order and the restore in the other.
No one session covers both. The client would have to send two, which release 1.0 does not read, and save two across its own restart.

**Tests.** `TestASlowAnswerDoesNotSetASessionBack`, `TestOfTwoIncarnationsThatAnswerOverlappingCallsTheEarlierIsRemembered`. `TestOfTwoIncarnationsThatAnswerOverlappingCallsTheLaterIsRememberedToo` is expected to fail.

**Cost.** Sixteen bytes of a session are no longer opaque.
