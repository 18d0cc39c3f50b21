# Crew3: A merged object kept the fields that the operator had left out

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the clients.

**How it showed.** A field was in conflict between an object and a string. `depot resolve` was given a merged object and said "saved", but the field also had the rest of the old object.

**Cause.** The answer was sent as a merge patch.

**Fix.** The patch has a null for each field, at any depth, that was shown and is not in the answer. The console had the same fault. The Go client's `Conflict.Patch` still merges, and says so: a program that passes it part of an object would otherwise lose the rest.

**Test.** This bug's scene, and `TestATypedObjectReplacesTheObjectInAConflict`.

**Cost.** None.
