# Client10: Import refused three sound CSVs with false causes

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** They had a comma in the name of a `--number` column, a first name in brackets, or spaces between quoted names.

**Cause.** The flag was always split at commas, `[` always meant JSON, and spaces were allowed only once the header had been parsed.

**Fix.** A whole name is tried first, `[` before a word is no JSON, and a header that cannot be parsed is tried with spaces allowed.

**Test.** `TestCSVIsReadExactlyOrItsFaultIsNamed`, and the script `headers.txtar`.

**Cost.** None.
