# Wreck2: Two salvages with one number let a revoked context through

2027-01-09. Fixed. Suspected by a model that read the salvage, and shown by the model that fixed it.

**How it showed.** In a test. Two folders were salvaged on either side of a cut. A crew used a context of the first folder on the second side, and then removed a field with the context that it got. That was acknowledged, and the field stayed (B5).

**Cause.** Both salvages took the number 1, so a context from either side passed for having heard of both.

**Fix.** Salvages that tie each raise the epoch. Only a context with the number that they reach together passes for having heard of them.

**Test.** `TestSalvagesThatTookOneNumberEachRevokeTheOthersContexts`.

**Cost.** After a tie, a few more contexts get 428 once. A member on release 2.0 counts as before.
