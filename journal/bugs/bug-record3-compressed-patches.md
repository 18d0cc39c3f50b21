# Record3: A linked member read a well-compressed document without its newest fields

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, checking the promises against a record.

**How it showed.** After forty saves of a 900 kB trace that was mostly zeros, the first read at another member was `partial`.

**Cause.** As for [Core2](bug-core2-dead-parts.md). Also, the lot that asks for a collapse went by a patch's compressed length.

**Fix.** As for Core2, and the lot goes by the decoded length.

**Test.** `TestADocumentIsNotChargedForWhatItsPatchesOnceHad`.

**Cost.** Well-compressed patches ask for a collapse more often.
