# Tokens3: A token that may only write worked out other clients' values from its own contexts

2027-01-06. Fixed.

**How it showed.** Found by an independent tester, on a real member. A token that was confined to `scanner/` wrote before and after a crew wrote seven digits elsewhere, and solved for them offline. It found a running sum in the same way.

**Cause.** In format 2 a context has the [running hash](bug-c13-hashes-and-trails.md) of each version. That hash has no key and can be inverted, and contexts were only signed.

**Fix.** A context that has a hash is encrypted, with AES-CTR under a key from the cluster's secret. Its MAC is the nonce, so a retry gets the same text, and it is no longer than before.

**Test.** `TestAContextShowsNoHash`.

**Cost.** One more cipher for each context. Its time was not measured alone.

**Not tried.** A session has a sum of 32 bits of the hashes of the log's entries, as in release 1.0. Whether a guess can be checked against that is not known.
