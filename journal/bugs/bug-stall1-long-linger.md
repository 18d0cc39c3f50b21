# Stall1: A long linger ended links, and broke the bound

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model.

**How it showed.** With `--linger 10s`, members took 44 rounds to agree (B9). In the simulator their links also ended under a steady load.

**Cause.** A link sends nothing while it lingers, heartbeats included, and any length was accepted. Each hop added a linger, and one of over five rounds looked like a cut.

**Fix.** The linger is held to a quarter of a round, which is a busy link's heartbeat. The log says so at the start. A refusal would have stopped members whose settings 2.0 accepted.

**Cost.** A longer linger saves no more processor time, unless the round is lengthened too.

**Test.** `TestNoLingerBreaksTheBound`.
