# Console7: A search guesses between a number and text

2027-01-09. Open. Found by an independent tester of release 2.0, a model, in the area of the console.

**How it showed.** "has the item" 4471 misses a set that has the name `4471`. "is more than 05" misses numbers, and "is at least 2027" misses dates.

**Cause.** Each of those conditions is sent as either a number or text, by how it is spelled. Only "is" asks for both.

**Fix.** None yet. A query cannot ask for either of two ranges, so the console must make two and join their pages. Typing the text in quotation marks avoids it.

**Test.** `TestASetsItemIsFoundThoughItLooksLikeANumber` is expected to fail.
