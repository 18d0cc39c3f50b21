# Gate5: A provider's encryption key checked signatures

2027-01-09. Fixed. Suspected by an independent tester, a model, and reproduced in a test.

**How it showed.** A token was accepted under a key whose `key_ops` was `["encrypt"]`.

**Cause.** Only `use` was read.

**Fix.** A key that lists its operations must have `verify` or `sign` among them.

**Test.** `TestAKeyThatIsOnlyForEncryptionChecksNoToken`.
