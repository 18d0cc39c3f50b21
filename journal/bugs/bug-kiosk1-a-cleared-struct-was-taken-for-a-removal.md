# Kiosk1: Go's UpdateDoc took a cleared struct that it could not find for a removal

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break the fixes of [Dusk3](bug-dusk3-a-shadowed-field-hid-a-struct.md) and [Dusk4](bug-dusk4-a-default-hid-a-cleared-struct.md). The first had caused one of its three forms.

**How it showed.** An `omitzero` struct validated, or set a default. It lay under an unexported field that was spelled like its tag, under a field of its own Go name, or inside a wrapper with `MarshalJSON`.
Clearing it removed its undeclared fields, with no error (G55). Release 2.0 kept them.

**Cause.** `isStructField` did not find fields as `encoding/json` does, and a miss meant that the caller had removed the object.

**Fix.** The burden of proof is reversed. An object with undeclared fields goes whole only if its path leads, in the caller's value, to a nil or to a key that a map lacks. Anything else is refused, with an error that names `Patch`.
Looking at the value, and not the type, also shows a cleared struct behind a pointer that has `IsZero`.

**Rejected.** Following a wrapper into its only field. That guesses again, and a wrong guess loses data.

**Test.** `TestUpdateDocDropsNoUndeclaredFieldWithAPartThatIsClearedOrRemoved` clears and removes four kinds of part in twelve places.

**Cost.** A true removal is refused too, if the object has undeclared fields and lies in a wrapper or an ordered map whose Go fields do not have the document's names. That needs `Patch`. The time was not measured.
