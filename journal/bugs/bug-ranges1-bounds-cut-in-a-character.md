# Ranges1: The listed ranges left out lost keys that were not ASCII

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the operator's tools, on real processes. After an accepted loss, 262 confirmed keys in Japanese were gone, and lay in no range that `depot damage accept` or `depot damage list` gave. Release 1.0 does the same.

**Cause.** A hole's bounds come from a table's index, which cuts keys at any byte. JSON turned the broken character into U+FFFD, which sorts above nearly all others, so the range began too late.

**Fix.** Each bound is listed as the first text that does not sort before it. Every key is text, so the range holds exactly the same keys.

**Test.** `TestAListedRangeHoldsTheSameKeysThoughItsBoundsAreCutInsideACharacter`.

**Cost.** None.
