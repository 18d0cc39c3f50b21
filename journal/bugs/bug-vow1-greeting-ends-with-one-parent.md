# Vow1: An edge on an old image repeats a retry while one parent is down

2027-01-09. Open. Found by an independent tester, a model, that checked the promises. Release 2.0 has it too.

**How it showed.** An edge was booted from an image of its disk, while the parent that the image names was down and its other parent was up. A retry with no session was made again, so 10 less 4 became 2 (D26, D65).

**Cause.** A retry waits for a parent's first word after a start, but that wait ended at the first pull that failed.

**Test.** The scene Vow1.
