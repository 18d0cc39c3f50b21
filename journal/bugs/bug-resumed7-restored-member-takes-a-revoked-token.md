# Resumed7: A restored member takes a revoked token while it waits

2027-01-09. Open. Found by models that reviewed release 2.0, which stated it as a limit (W21).

**How it shows.** A member is restored from a backup that predates a revocation, and is cut off. That token can read its status and members. Keys, roles and, since [Gate2](bug-gate2-revoked-token-ends-a-wait.md), every admin call and [the list of edges](bug-thaw2-revoked-token-lists-edges.md) get 503 (D49).

**Cause.** Nothing on the disk tells of the revocation, so the member cannot tell that token from a good one. Its first link brings the list.

**Why every cure shuts out older good tokens.** Take a backup, and then revoke a token in one history and not in another. The restored member is the same in both, bit for bit, until its first link.
So it gives its status to the revoked token, or refuses the good one. Only a token that was signed since the wait began is sure, as a command's own five-minute token is.

**Tried.** Gate2's rule was extended to every call, which is one line. `depot status` with a token then got 503 at any new, emptied or restored member with no link.
That status is how an operator learns whom the member waits for (D52). `TestAnEmptyDiskNeverAnswersAboutKeys`, `TestAMemberWhoseDiskMayBeOldGoesByNoRole` and the script `rebuilt_founder` failed for it.
So a cure exists, and it was left out for its cost. Until the first link, an operator who cannot sign a new token would have no status, in order to hide the members' names and addresses from a token that could read them when the backup was taken. Most of the other figures are in `/metrics`, which needs no token.

**Tried again,** with the command's own token let through. Every founder begins with an empty disk, so a listed token got no status from a new cluster until it was ready.
Two tests of the API and the scripts `backup`, `give_up` and `rebuilt_founder` failed, and so did each of the four scenes that were played: Siding5, Tool7, Van2 and Van3. The console polls the same call.
The refusal cannot end at the first link, which may be to another waiting member ([Signal8](bug-signal8-a-link-ended-the-doubt-of-tokens.md)). So it lasts for a whole refill, which is when the runbook says to follow the status. It was not kept.

**Not built.** Revocations could be kept beside the identity, where a restore leaves them. That does nothing for a new machine. A status with no names, for a listed token, leaves out just what the operator needs.

**Test.** `TestARestoredMemberTakesNoTokenThatItHadRevoked` is expected to fail.
