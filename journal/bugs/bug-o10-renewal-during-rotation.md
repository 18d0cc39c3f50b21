# O10: A certificate that was renewed during a rotation stopped the next start

2027-01-05. Fixed. Found by an independent review of the operator's procedures in release 1.0.

**How it showed.** The operator copied `member.crt` alone, as the command said. The depot ignored it, and could not start after its next power cut.

**Cause.** During a rotation the operator's folder has the member's new key, which the depot may not have been given yet.

**Fix.** The command then says to copy the whole identity and restart the member, which is the rotation's own step. It does not refuse, since a rotation may last longer than a certificate.

**Test.** `rotate.txtar`, in `TestScripts`.

**Cost.** Renewing a certificate during a rotation takes a restart.
