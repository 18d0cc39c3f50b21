# Marks1: A member with a damaged log refused its own contexts once a peer was restored

2027-01-09. Fixed. Found by `depot-lab record --faults all --seed 882470096`, in [these runs](../syncs-at-once.md#recorded-runs).

**How it showed.** York takes a backup that holds unsent edits, and then loses its disk. Later its new log loses both copies of an edit, and Leeds is restored from that backup.
York catches up, and then refuses with 428 every context that it gave after the lost edit. The other members take them, as D3 promises.

**Cause.** A member takes a context whose mark it lacks only if a lost disk or a damaged log explains that. It notes the explained origins when its wait ends, by the reason for which it waited.
Leeds held edits of York's that the damaged log never had, so York replaced the reason `DamagedLog` with `PeerAhead`. That may mean a resume, and explains nothing.

**Fix.** The reason stays if all those edits are an earlier disk's: this disk has no edit of their origins, or has them as explained already. The member still waits for every other.

**Not chosen.** Keeping the reason whatever the peer holds is shorter. But more edits of an origin that this disk wrote under are the one sign that a member with a damaged log was resumed too.

**Tests.** `TestAMemberWithADamagedLogTakesItsContextsThoughAPeerIsRestoredFromItsOldBackup` failed in both its cases. It was made from the account of the run, which was not recorded again.
`TestADamagedLogExplainsNoEditThatThisDiskMayHaveMade` has the rule.

**What is left.** [Marks2](bug-marks2-origin-that-a-backup-brings-back.md). And once it has heard the restored peer, the member forgets what its log held, so a second peer's sign of a resume no longer changes the reason.
That was already so of a damaged log that cannot say what it held. A fork that a peer's hashes prove is still found. This comes from reading the code, and has no test.
