# View12: Numbers with exponents past 10^18 matched wrongly

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of queries, feeds and watches.

**How it showed.** A query took 2e1000000000000000001 for 2e1000000000000000002.

**Cause.** A term clamped its exponent.

**Fix.** An exponent that does not fit 64 bits is encoded as its decimal digits. Refusing such numbers in queries would have left groups and the order wrong for those that are stored. `math/big` reads decimal text in quadratic time, and an exponent may have a million digits.

**Test.** `TestNumbersCompareExactlyWhateverTheirExponents`, against `math/big`.

**Cost.** None beyond [the new layout](bug-promise4-limit-of-entries-between-pages.md).
