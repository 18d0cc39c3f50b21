# Ticket8: A second header with a year was read as a row

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break [Clerk3's fix](bug-clerk3-a-second-header-with-other-columns.md).

**How it showed.** `id,depot,2026` and `depot,id,2027` were joined. Later rows went under wrong keys, and the import exited with 0 (G40).

**Cause.** A digit showed that a row was data, even if the first header had one.

**Fix.** Under such a header, a row with a key's name and one more of the names stops the import.

**Test.** A row of `TestCSVIsReadExactlyOrItsFaultIsNamed`.

**Cost.** A true record of that form needs `--keep-headers`.
