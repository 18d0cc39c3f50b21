# Partial2: An increment of a very large document lost the earlier ones

2027-01-06. Fixed.

**How it showed.** Found by the promise check, on real processes, and in release 1.0 too. A counter was set to 100, and a depot added 5,000. Cut-off depots took the document past 32 MiB. That depot added 1, in a patch that also removed a photo. Every member then showed 101.

**Cause.** The patch was drafted from the part of the record that there was room for. That had the set's offset, and not the depot's later sum. So the series went on from the offset, and the new sum stood in place of the real one.

**Fix.** In a document that is read in part, a series goes on only from a live sum. Otherwise the increment begins another, which is always exact.

**Test.** `TestAnIncrementOfADocumentThatIsReadInPartKeepsTheEarlierOnes`.

**Cost.** One more running sum for each such increment, while the document is that large.
