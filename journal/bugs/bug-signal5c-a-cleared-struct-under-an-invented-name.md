# Signal5c: Go's UpdateDoc dropped the undeclared fields of a cleared struct whose name its outer type invents

2027-01-10. Fixed. It is the remainder of [Signal5b](bug-signal5b-a-cleared-struct-lost-its-undeclared-fields.md), whose fix named it.

**How it showed.** An `omitzero` struct refuses an empty object, and an outer `MarshalJSON` writes it under a name that no tag has. Clearing it removed its undeclared fields too, with no error (G55).

**Cause.** Only the declared type tells a cleared struct from a removed entry, and it has no field of that name.

**Fix and cost.** Those of [Kiosk1](bug-kiosk1-a-cleared-struct-was-taken-for-a-removal.md).

**Test.** `TestGoDropsNoUndeclaredFieldOfAClearedStructUnderAnInventedName`.
