# Public5: A good key was left out for its unused certificate

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of public reports.

**How it showed.** A provider's new key had a certificate with a negative serial number. The sync left it out, and its tokens got 401.

**Cause.** The library parses `x5c` and its thumbprints, though nothing here uses them.

**Fix.** They are left out before a key is parsed or stored.

**Test.** `TestAKeyIsKeptWithoutItsCertificateOrAnyNestedMember`.

**Cost.** The first sync after an upgrade may report a change.
