# Ticket9: The runbook's line revoked the token of another name

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break [Clerk6's first fix](bug-clerk6-two-tokens-of-one-name.md), which had caused it.

**How it showed.** The line for `york-tablets` also revoked `york-tablets spare`, for good.

**Cause.** Its `awk` compares a name's first word, and the command took every ID that it was given.

**Fix.** That fix is undone, so two IDs revoke nothing.

**Test.** The script `tokens`.

**Cost.** Each token takes a command of its own.
