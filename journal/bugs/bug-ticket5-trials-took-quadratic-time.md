# Ticket5: Go's UpdateDoc took quadratic time if its type needed a field

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of [Signal5](bug-signal5-updatedoc-and-a-type-that-validates.md), which had caused it.

**How it showed.** A change to each of 450 entries of a map outlasted a deadline of 5 s.

**Cause.** Each trial that the type refused was repeated in the whole document.

**Fix.** It is first repeated among the document's top fields of up to 256 bytes.

**Test.** `TestUpdateDocReadsADocumentOnlyAFewTimesHoweverManyEntriesChange`.

**Cost.** [Ticket5b](bug-ticket5b-a-type-that-needs-a-long-field.md) remains.
