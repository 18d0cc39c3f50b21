# Shed6: The API admitted YORK beside york

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the operator's tools.

**How it showed.** Every later `member add` then failed.

**Cause.** A member compared names exactly, and the identities ignore case.

**Fix.** A member ignores case too.

**Test.** This bug's scene.

**Cost.** None.
