# Trust11: A member that knew its disk was old went on with its watches, and listed revocations

2027-01-06. Fixed.

**How it showed.** Found by an independent review of the promises about memory and tokens. After a restore, `depot token list` showed a revoked token as `active`. So did a removed member.
And a watch that was open when a peer or a session showed the disk to be old went on giving records, which were older than the member had once shown, and to tokens whose revocation it had yet to hear again.

**Cause.** Only the start of a call about keys asked whether the member may answer (R16).

**Fix.** A watch ends once its member is syncing, and the client's next attempt gets `syncing`. The list of revocations is refused as records are, so the command says `unchecked`.

**Tests.** `TestAWatchEndsOnceItsMemberKnowsThatItsDiskIsOld`, `TestAMemberThatMayHaveMissedARevocationListsNone`.

**Cost.** A watch reconnects after a full resync, where it used to stay open and be reset.
