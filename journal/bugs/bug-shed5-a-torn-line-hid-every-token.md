# Shed5: One full disk broke the list of tokens for good

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the operator's tools.

**How it showed.** A `token create` failed for lack of room. `token list` then always failed, so a leaked token's ID could not be found.

**Cause.** The append left half a line, and the next was joined to it.

**Fix.** An append ends such a line first, and the list passes over it: that token was never given out. Any other damage is still an error.

**Test.** This bug's scene.

**Cost.** None.
