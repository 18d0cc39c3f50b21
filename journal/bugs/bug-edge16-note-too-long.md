# Edge16: A batch with long keys could never be remade

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** After its home had a new disk, a batch of 1,000 long keys got 500 for ever, and held up later writes (D64).

**Cause.** A remaking's note lists its keys in JSON, whose escapes took it past the 1 MiB of a value.

**Fix.** Such a note has the keys as they are, each after a zero byte. That always fits.

**Test.** `TestTheLargestBatchOfKeysThatJSONEscapesIsMadeAgain`.

**Cost.** A member of 2.0 reads no keys in such a note.

**What failed.** To turn off only the escapes for HTML is not enough, since a quote still takes two bytes.
