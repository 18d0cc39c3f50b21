# Dusk4: Go's UpdateDoc dropped the undeclared fields of a cleared struct that has a default

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break [Signal5b's fix](bug-signal5b-a-cleared-struct-lost-its-undeclared-fields.md).

**How it showed.** An `omitzero` struct set a default when it was read. Clearing it removed its undeclared fields, with no error (G55). Release 2.0 has this too.

**Cause.** An empty object showed as something, which was taken to mean a map's entry or a pointer.

**Fix.** The declared type decides here too, so the change is refused with `ErrUnseenField`.

**Test.** This bug's scene.

**Cost.** That change needs `Patch`.
