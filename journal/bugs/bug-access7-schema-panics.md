# Access7: A schema made a patch panic, and its key stayed locked

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of access.

**How it showed.** `multipleOf: 0` under `additionalItems` was accepted. A patch then got no answer, and the document could not be read until a restart.

**Cause.** A reference can lead to a subschema that the metaschema never checks. A write noted that it held a key's lock only after drafting.

**Fix.** Such a schema gets 400. The lock is noted as soon as it is taken.

**Test.** `TestASchemaThatCouldBeSlowIsRefused` and `TestAWriteThatPanicsLeavesNoLockHeld`.

**Cost.** Such a schema that is declared already refuses its prefix's patches, and says why.
