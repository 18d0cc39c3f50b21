# Clients34: A scan's page ended between a key's value and its document

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes. `depot scan --limit 2`, continued with `--after`, never showed the document of a key that had a value too. `depot conflicts` shares the code.

**Cause.** The limit counted records, and `--after` passes keys.

**Fix.** It counts keys.

**Test.** `TestScripts`, in `documents.txtar`.

**Cost.** A page that ends with a value looks at one more record.
