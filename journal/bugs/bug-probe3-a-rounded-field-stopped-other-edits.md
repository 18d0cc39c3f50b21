# Probe3: A field that Go had rounded to 1 stopped every edit with a 1 in it

2027-01-09. Fixed. Found by an independent tester, a model, in the area of this round's fixes.

**How it showed.** A `float32` held 0.9999999999999999. `UpdateDoc` refused to add 1 to a counter, or to write "road 1".

**Cause.** App3b's fix looked for the rounded digits anywhere in the patch.

**Fix.** A short number is not looked for in text or in increments.

**Test.** `TestARoundedFieldStopsNoEditThatMerelyHasItsDigits`.

**Cost.** Setting another field to that very number is still refused, since it cannot be told from a copy.
