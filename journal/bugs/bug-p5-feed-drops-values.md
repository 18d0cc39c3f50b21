# P5: The feed listed puts with no value, and moved on

2027-01-05. Fixed. Found by the promise check of release 1.0.

**How it showed.** While one member's dictionary was being repaired, its feed gave 50 puts without their values. The archive that followed it never got them.

**Cause.** Any error from decoding was taken to mean that the value could never be decoded.

**Fix.** A page ends before an edit that may be decoded later, and the next answers `damaged` until it can be. A read likewise says `damaged`, and not `undecodable`, while the dictionary is in a hole.

**Test.** `TestTheFeedWaitsForADictionaryThatIsBeingRepaired`.

**Cost.** The feed at that member waits for the repair.
