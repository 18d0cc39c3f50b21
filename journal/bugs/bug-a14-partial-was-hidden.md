# A14: Clients gave part of a document as the whole

2027-01-05. Fixed. Found by an independent review of the API and the clients in release 1.0.

**How it showed.** Python showed 34 of 56 defects, and no sign of the rest.

**Cause.** It and JavaScript dropped `partial`. No client's update looked at it.

**Fix.** Values and documents carry it. An update refuses such a document, since its function could not know.

**Test.** `partial reads` in `TestEveryClientPassesTheSuite`.

**Cost.** A document of over about 32 MiB must be cut down with `patch`.
