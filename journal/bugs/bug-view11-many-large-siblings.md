# View11: A read of eight keys and five megabytes was refused

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of reads and queries.

**How it showed.** Eight keys, each with two siblings of 300 kB, were refused together as "over 16 MiB".

**Cause.** Each item that streams its later siblings was charged for a buffer of two of the largest values.

**Fix.** Items are sent one at a time, so a page is charged for one buffer, and that does not count towards the limit.

**Test.** `TestManyKeysWithLargeSiblingsAreReadTogether`.

**Cost.** None.
