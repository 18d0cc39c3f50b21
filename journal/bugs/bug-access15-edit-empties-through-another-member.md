# Access15: A token with only edit emptied a document through a member that lacked it

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of access.

**How it showed.** A patch that set every field to null got 403 where the document was, and 200 at a member that was cut off. The document was then empty at both.

**Cause.** The check applied only if the document had a field here, but the edit's bans and offsets remove fields elsewhere.

**Fix.** Such a token's patch is also refused if it has a null, has bans or offsets, and leaves no field here.

**Test.** `TestAWriterWhoMayNotDeleteCannotEmptyADocumentThatHasYetToArrive`.

**Cost.** Removing only some fields is refused too, until the document has arrived. Each site judges by its own copy, so two removals at two sites can still together take the last two fields.

**What is left.** No program could keep two sites from emptying a document together, since each removal is allowed by itself, must be accepted with no link (B13), and must then take effect (B5).
