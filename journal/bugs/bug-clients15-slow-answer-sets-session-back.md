# Clients15: A slow answer set a client's session back

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes. A write waited for copies while a second was acknowledged. Its answer then replaced the later session. The member was restored from a backup between the two, and the client missed its second write with no `session_lost`.

**Cause.** All three clients, and the console, kept the session of the last answer to arrive.

**Fix.** [The API](../../docs/api.md#sessions) now says which bytes of a session order it; release 1.0 has the same ones. When calls overlap, a client keeps the later. An answer that nothing overlapped is always taken, since it may be another member's or another disk's.
A tester of that fix found that positions do not order two incarnations, if the member was restored between them. So of those the client keeps the earlier, which the next call checks.

**The second fix (2027-01-08).** If the member only restarted between two overlapping answers, and is then restored before the client's next call, it is the later session that would show the loss. Keeping the last to arrive, as before, missed that in one order and the restore in the other.
No one session covers both, so a client keeps the latest of each incarnation, and sends them as one list. The member checks each, and its answer replaces those that were sent.
The list is still one string, so programs save it as before. It has more than one entry only between two overlapping answers of different incarnations and the next answer.

**Tests.** `TestASlowAnswerDoesNotSetASessionBack`, `TestBothIncarnationsThatAnswerOverlappingCallsAreRemembered`, `TestEverySessionInAListMustBeHeld`.

**Cost.** Sixteen bytes of a session are no longer opaque.
