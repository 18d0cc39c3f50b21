# Shed4: A command that waited for the cluster's folder went on after Ctrl-C

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the operator's tools.

**How it showed.** `cluster rotate` was interrupted while another command had the folder. It later rotated the keys, and exited with 0.

**Cause.** It waited in the kernel.

**Fix.** It asks for the lock again and again, until it is interrupted.

**Test.** This bug's scene.

**Cost.** None.
