# Resumed2: A peer's context of one life removed a write of the other

2027-01-09. Fixed. Found by models that reviewed release 2.0, which stated it as a limit.

**How it showed.** A client read a machine's write at a peer. The machine was resumed, and gave that dot to a new write, which the context then replaced (B4). Without their excuse, 4 of 100 troubled reverts lost a write to a context.

**Cause.** A context had the hash of its issuer's origin alone.

**Fix.** It also has a head for up to eight of the origins in its ranges (`causal.Provenance`). A member that knows another hash there answers 428. So does the origin's own member if it lacks the head, and the context would remove one of its unstable values.

**Tried.** Heads with whole origins took 14 bytes each, and broke the bounds on contexts during an absence (167 bytes for 150). Two bytes of the origin now name it. A stable edit of the mark's origin needs no head (B20).

**Cost.** About 8 bytes of a context for each such origin, and a look at the hashes in memory for each read. A member that was only rolled back, unnoticed, cannot tell, and refuses likewise (W24). A member of release 2.0 ignores the heads.

**Tests.** `TestAPeersContextOfALostLifeRemovesNothingThatTheNextWrote`, and the third scene of `depot-lab resume`. The schedules no longer excuse a member that had the hash.

**Still open.** [Resumed2b](bug-resumed2b-context-that-nobody-can-judge.md).
