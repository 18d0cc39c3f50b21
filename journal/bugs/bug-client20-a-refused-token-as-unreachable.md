# Client20: Python took a refused token for an unreachable member

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** A large batch with an expired token ended as `OutcomeUnknown` after 30 seconds.

**Cause.** The member answers and hangs up without reading the body. The client stopped at the broken pipe.

**Fix.** It goes on to read the answer that is waiting.

**Test.** `refusals` in `TestEveryClientPassesTheSuite`.

**Cost.** None.
