# Access8: A waiting push was made after its token was revoked

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of access.

**How it showed.** A push waited for a clock, and was made ten seconds after that member had revoked its token (D49).

**Cause.** The token was checked only when the body had been read.

**Fix.** Each operation checks the revocations under the write lock. A forwarded push carries its token's ID.

**Test.** `TestAPushThatIsWaitingWhenItsTokenIsRevokedMakesNothing`.

**Cost.** A home that runs 2.0 refuses a forwarded push, so the forwarder makes it after a minute.
