# A6: A revoked token kept every connection

2027-01-05. Fixed. Found by an independent review of the API and the clients in release 1.0.

**How it showed.** A token was shown once on each of 1,024 connections, which then asked only for `/healthz`. Crews and the operator got `overloaded`, after the revocation too.

**Cause.** A connection that had shown a token counted as authenticated for life. Nor did a slow body or a long page look at its token again.

**Fix.** The mark lasts for one request. A body and an answer check the token at each piece. A connection beyond the limit may still revoke, with the admin right.

**Tests.** `TestStrangersGiveWayToANewcomerWhateverTheyDo`, `TestASlowBodyEndsWithItsToken` and `TestTheOperatorCanRevokeATokenThatKeepsEveryConnectionBusy`.

**Cost.** A token is checked again for each piece of a body or an answer. An idle connection may be closed for a newcomer, though it has shown a token before.
