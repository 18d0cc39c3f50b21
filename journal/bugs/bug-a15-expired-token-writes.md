# A15: A token that expired during a slow body still wrote

2027-01-05. Fixed. Found by an independent review of the API and the clients in release 1.0.

**How it showed.** Ops that were sent three seconds after their token had expired were made.

**Cause.** After the body, only the revocation was checked again.

**Fix.** The whole check is repeated as the body comes, and once the write has had its turn.

**Test.** `TestAWriteIsRefusedIfItsTokenExpiredWhileItsBodyCame`.

**Cost.** A token is checked several times in a request, and not once.
