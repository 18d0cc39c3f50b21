# Clerk6: The runbook's line revoked nothing if two tokens had the name

2027-01-09. Fixed. A lead of a tester's, a model, reproduced by the model that fixed it.

**How it showed.** With two tokens of one name, as after any replacement, the line for a leaked token exited with 2: "no token of this cluster has that id". Both stayed good.

**Cause.** Its `awk` gives both IDs as one argument.

**Fix.** Only in the guide, whose line was the fault: the runbook says to give the ID when two tokens have the name. The command's refusal is right, since only the operator knows which one leaked.

**What failed.** Revoking each word of the argument caused [Ticket9](bug-ticket9-another-name-was-revoked.md) and [Ticket11](bug-ticket11-the-operators-token-went-first.md), and was undone.

**Test.** The script `tokens` checks that two IDs revoke nothing.

**Cost.** None.
