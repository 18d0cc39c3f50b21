# Console12: A trailing space made an invisible twin

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the console.

**How it showed.** `wagon/7 ` was saved beside `wagon/7`, and likewise a field.

**Cause.** The page does not show such a space.

**Fix.** The record says so above its form. Such a name is shown in quotation marks, and must be typed in them.

**Test.** `TestASpaceAtTheEndOfAKeyOrANameIsQuestioned`.

**Cost.** None.
