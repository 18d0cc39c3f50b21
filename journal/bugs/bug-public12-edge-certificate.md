# Public12: An edge never said that its certificate was expiring

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of deployment.

**How it showed.** Ten days from the end, only members said `certificate_expiring` (D52).

**Cause.** An edge's conditions had no such fact.

**Fix.** An edge uses the member's rule.

**Test.** `TestAnEdgeSaysThatItsCertificateIsExpiring`.
