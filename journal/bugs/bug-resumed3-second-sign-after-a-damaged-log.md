# Resumed3: A second peer's sign of a resume was ignored after a damaged log

2027-01-09. Fixed. Found by the model that fixed [Marks1](bug-marks1-damaged-log-taken-for-a-resume.md), by reading the code.

**How it would show.** A resumed machine with a damaged log first hears a peer that has an earlier disk's edits, and then one that has its other life's. It blames the log for both, and so takes the other life's contexts.

**Cause.** The first peer made it forget what the log had held, as its way of waiting for every member.

**Fix.** It keeps that clock, and notes the longer wait apart (`State.BeyondLog`). There is no cost.

**Test.** `TestASecondPeersSignOfAResumeIsHeededAfterADamagedLog` has the rule. No story plays it.
