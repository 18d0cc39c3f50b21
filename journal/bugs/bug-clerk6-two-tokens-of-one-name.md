# Clerk6: The runbook's line revoked nothing if two tokens had the name

2027-01-09. Fixed. A lead of a tester's, a model, reproduced by the model that fixed it.

**How it showed.** With two tokens of one name, as after any replacement, the line for a leaked token exited with 2: "no token of this cluster has that id". Both stayed good.

**Cause.** Its `awk` gives both IDs as one argument.

**Fix.** `depot token revoke` takes each word of its argument, and goes on past a bad one.

**Test.** The script `tokens`.

**Cost.** None.
