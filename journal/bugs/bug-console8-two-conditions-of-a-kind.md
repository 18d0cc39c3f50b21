# Console8: Two conditions of one kind gave a raw error

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the console.

**How it showed.** The page said "bad JSON: duplicate object member".

**Cause.** Both went into one object.

**Fix.** The console names the field and the condition.

**Test.** `TestTwoConditionsOfOneKindOnAFieldAreNamed`.

**Cost.** None.
