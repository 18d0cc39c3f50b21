# A7: UpdateDoc erased fields that its type does not declare

2027-01-05. Fixed. Found by an independent review of the API and the clients in release 1.0.

**How it showed.** Adding to a list of structs stripped the other elements of their undeclared fields. Clearing the last declared field of an `omitzero` struct removed the whole object.

**Cause.** The patch came from two encodings of the caller's type, and never from the document that was read.

**Fix.** An array is sent with the stored text of its unchanged elements, and a cleared struct loses only its declared fields. Where the stored text cannot be placed, the update is refused with `ErrUnseenField`: an element that was edited, one of several that look alike, or a value that was moved.

**Tests.** `TestUpdateDocKeepsWhatItsTypeDoesNotHoldOrRefuses`, and `arrays` in `TestEveryClientPassesTheSuite`.

**Cost.** Those refusals. Elements have no names, so an edit of one cannot be told from its replacement. Declare the fields, or use `json.RawMessage`.
