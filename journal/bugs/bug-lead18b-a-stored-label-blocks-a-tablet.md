# Lead18b: A label past 2^53 that release 2.0 stored still blocks a tablet

2027-01-09. Open. Found by the model that fixed [Lead18](bug-lead18-counter-past-2-to-the-53.md), as a case that its fix leaves.

**How it showed.** In a test. Release 2.0 took a faulty edge's push with such labels, and the member was upgraded. A tablet replaced one of those values, and its save waited for an operation that does not exist (D67).

**Cause.** The fix refuses only new pushes. A parent sends a stored label as it is, and a tablet rounds it.

**To avoid it.** If a faulty edge has made such a write, replace that value at a member before a tablet edits it.

**Test.** `TestATabletReplacesAValueWhoseLabelRelease20TookPast53Bits` is expected to fail.
