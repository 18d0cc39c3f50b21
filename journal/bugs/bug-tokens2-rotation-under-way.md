# Tokens2: A second rotation said that it had made new keys, and made none

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the operator's tools. `admin/` was copied during a routine rotation, and the operator followed the runbook from its first step. Afterwards a token from the copy still worked.

**Cause.** The first step keeps the keys of a rotation that is under way, so that it can be run again, and printed the same either way.

**Fix.** It says that it made none, and that such a copy needs a second rotation. It cannot replace those keys, since some depots already have them.

**Test.** `rotate.txtar` in `TestScripts`.

**Cost.** None.
