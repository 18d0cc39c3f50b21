# Client9: A joined file's header was imported as a record

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** If its columns were in another order, every later row had its fields swapped.

**Cause.** A row was compared with the header only in order and in its case, and only with two columns or more.

**Fix.** It is compared without case, and as a set. Another order stops the import, even with `--rejects`.

**Test.** `TestCSVIsReadExactlyOrItsFaultIsNamed`, and the script `headers.txtar`.

**Cost.** A one-column file cannot have its column's name as a value.
