# Dusk3: Go's UpdateDoc dropped the undeclared fields of a cleared struct that shadows a field

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break [Signal5b's fix](bug-signal5b-a-cleared-struct-lost-its-undeclared-fields.md).

**How it showed.** A struct that validates had the tag of an embedded type's field. Clearing it removed its undeclared fields, with no error (G55).

**Cause.** `isStructField` took the first field with that name, and `encoding/json` takes the shallowest.

**Fix.** It takes the shallowest, so the change is refused.

**Test.** This bug's scene.

**Cost.** Such a change is now refused, and takes `Patch`. The time was not measured.
