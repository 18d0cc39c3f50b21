# A9: The Go client retried after any pause

2027-01-05. Fixed. Found by an independent review of the API and the clients in release 1.0.

**How it showed.** An answer was lost, a lid was closed for twenty minutes, and the retry counted an increment twice.

**Cause.** The limit was checked before the wait and not after, and by a clock that stands still during sleep. The other two clients used only the wall clock, which can be set back. All three could be paused while a connection was being made.

**Fix.** Each client goes by whichever clock has less time left, and looks after the wait. Go and Python look again once they have a connection. `fetch` has no such moment, so JavaScript ends an attempt by both clocks, which it reads every 50 ms.

**Tests.** `pauses` in `TestEveryClientPassesTheSuite`, and `TestAWriteInDoubtIsNotSentOnAConnectionThatWasMadeTooLate`. Only those of [Clients5](bug-clients5-sleep-while-connecting.md) change a clock.

**Cost.** None. A client cannot recall bytes that it has already handed to its kernel, so a request that the network holds for ten minutes is still beyond it.
