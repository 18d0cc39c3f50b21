# Signal5b: Go's UpdateDoc dropped the undeclared fields of a cleared struct that validates

2027-01-09. Fixed. Found by a model that was checking the fix of [Signal5](bug-signal5-updatedoc-and-a-type-that-validates.md), which had caused it.

**How it showed.** In a test. An `omitzero` struct refused an object with no ID. Clearing it removed its undeclared fields too, with no error (G55).

**Cause.** A refusal of the empty object was taken to mean a map's entry or a pointer, which is removed whole.

**Fix.** The declared type says which it is, and clearing such a struct is refused with `ErrUnseenField`. Keeping the undeclared fields alone, as 2.0 did, leaves a document that the type cannot read.

**Test.** `TestUpdateDocDropsNoUndeclaredFieldOfAClearedStructThatValidates`.

**Cost.** That change needs `Patch`. The fields were found by their tags, so a name that an outer `MarshalJSON` invents was still taken for a removal: see [Signal5c](bug-signal5c-a-cleared-struct-under-an-invented-name.md).
