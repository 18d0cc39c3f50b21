# Lead28: Equal values were refused as too many conflicts

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of documents.

**How it showed.** A client set one field to the same value 1,100 times with one old context. From the 1,025th on it got 409, though a read showed no conflict.

**Cause.** The limit counted parts, and not different values.

**Fix.** It counts different values, and a value that the field has already adds none.

**Test.** `TestEqualValuesDoNotCountTowardsAFieldsLimit`.

**Cost.** The equal parts stay until a write has seen them. At about 60,000 they meet the limit on a document's live parts, and such a patch gets 413 until its client reads again.

**Not chosen.** If a write thinned the equal values that it had not seen, its writer's next patch would remove another's concurrent value.
