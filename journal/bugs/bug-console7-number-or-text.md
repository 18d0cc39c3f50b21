# Console7: A search guesses between a number and text

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the console.

**How it showed.** "has the item" 4471 misses a set that has the name `4471`. "is more than 05" misses numbers, and "is at least 2027" misses dates.

**Cause.** Each of those conditions is sent as either a number or text, by how it is spelled. Only "is" asks for both.

**Fix.** The console asks both ways, one query after the other, and gives each document once. It has the member count them, unless both ways find some. It then counts the keys itself, since a document may be in both.

**Test.** `TestWhatLooksLikeANumberIsSearchedForAsTextToo`.

**Cost.** Each such field doubles the queries of a search, so there may be six at most. Text that sorts past the number matches too.
