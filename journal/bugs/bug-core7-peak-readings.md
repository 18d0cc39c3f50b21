# Core7: A small document of peak readings refused its patches

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of records and contexts.

**How it showed.** A document of 500 `$max` fields and 8 kB answered most patches with 413 from the 119th on.

**Cause.** As for [Core2](bug-core2-dead-parts.md): the limit on one member's patches counted dead parts.

**Fix.** It counts live ones. See [dead parts](../dead-parts.md).

**Test.** `TestADocumentIsNotChargedForWhatItsPatchesOnceHad`.

**Cost.** None.
