# Forks24: A repair keeps a renamed branch's old name, and loses the other life's write

2027-01-06. Open.

**How it showed.** Found by an independent tester of the fix of Forks20, in the simulation. Both lives of a resumed machine wrote one key under one dot. After the rename, a block of the rename's table was damaged. The repair ended with nothing reported, and that member lacked the first life's write.

**Cause.** With the rename's removal lost, the store folds two versions of one dot and keeps the older. A backdated repair then prefers its own to the peer's. An accepted loss has the same flaw.

**What was tried.** Backdating no repair once any fork is known passes the story. It has not been taken, since every later repair at such a member would need a peer that is level with it, and it does not reach an accepted loss. Dropping only the doubled version loses the write in another way.

**Test.** `TestDamageToARenamesTableUncoversNoValueUnderItsOldName` is expected to fail.
