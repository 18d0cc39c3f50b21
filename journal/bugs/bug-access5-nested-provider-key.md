# Access5: A deeply nested key cut off every edge

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of access.

**How it showed.** `issuer sync` stored a key with a member nested 9,992 deep. No parent could then spell a hello.

**Cause.** A key was stored as its provider spelled it.

**Fix.** Nested members, of which none is used, are left out. The next sync rewrites a key that is stored already.

**Test.** `TestAKeyIsKeptWithoutItsCertificateOrAnyNestedMember`.

**Cost.** None.
