# Clients35: The archive example took an inspection for a fitting

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes. `archive.py who` said "fitted it" of whoever had patched a field of a part that was there already.

**Cause.** It did not ask whether the wagon had the part.

**Fix.** It says "changed it" of a part that the wagon has. A first fix left those edits out, and an independent tester found that this hid the second of two concurrent fittings.

**Test.** `TestScripts`, in `changes.txtar`.

**Cost.** None.
