# Clerk3: A joined CSV whose second header had other columns was misread

2027-01-09. Fixed. A lead of a tester's, a model, reproduced by the model that fixed it.

**How it showed.** `id,kind` and `id,depot` were joined. The second header became a document, each later depot was stored as a kind, and the import exited with 0 (G40).

**Cause.** Only a row with every one of the header's names was taken for a header.

**Fix.** The import also stops at a row that has a key's name in that key's column, or two of the names and no digit. [Ticket7](bug-ticket7-a-sound-row-passed-for-a-header.md) and [Ticket8](bug-ticket8-a-header-with-a-year.md) refined that.

**Rejected.** Stopping at a key's name in any column. Under the key `{wagon}`, a column of kinds often has `wagon`.

**Tests.** `TestCSVIsReadExactlyOrItsFaultIsNamed`, and the script `saved_files`.

**Cost.** A true record such as `ID,Indonesia` under `id,name` needs `--keep-headers`. A header that shares less with the first is the same text as a possible row, and is still read as one. The guide's table says so.
