# Signal5c: Go's UpdateDoc drops the undeclared fields of a cleared struct whose name its outer type invents

2027-01-10. Open. It is the remainder of [Signal5b](bug-signal5b-a-cleared-struct-lost-its-undeclared-fields.md), whose fix named it.

**How it shows.** An `omitzero` struct refuses an empty object, and an outer `MarshalJSON` writes it under a name that no tag has. Clearing it removes its undeclared fields too, with no error (G55).

**Cause.** Only the declared type tells a cleared struct from a removed entry, and it has no field of that name.

**Not tried.** Refusing whenever the declared type has no such field. That would also refuse every removal from a map that such a type writes.

**Test.** `TestGoDropsNoUndeclaredFieldOfAClearedStructUnderAnInventedName` is expected to fail.
