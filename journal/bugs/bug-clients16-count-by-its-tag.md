# Clients16: A token that cannot read found a count by its tag

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes. It sent `If-Match` with the tags of 10,000 guesses at a time, and found 151,481 in 30 calls.

**Cause.** The tag of a document that has only counters is a plain hash of what it shows, and a precondition needed no right to read.

**Fix.** `If-Match` with a tag needs `read`. That goes for a value too: a tester found one through the hash in its tag, in 4,712 calls, while only documents were guarded. A keyed tag would have changed every tag during an upgrade.

**Test.** `TestAWriteOnlyTokenCannotFindACountByItsTag`.

**Cost.** A token that cannot read gets 403 for a tag that somebody else has read for it. It can use that read's context. `depot-lab check` made such writes, and its authors now have a second token for them.
