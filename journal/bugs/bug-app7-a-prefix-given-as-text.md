# App7: A JavaScript scan that was given a prefix as text listed everything

2027-01-09. Fixed. Found by an independent tester, a model, while testing the clients and connectors in the round of fixes after release 2.0.

**How it showed.** A clean-up of `scanDocs("draft/")` deleted every document.

**Cause.** A string has no `prefix`, and options were never checked.

**Fix.** As [Client6](bug-client6-a-batch-dropped-its-conditions.md): options must be an object with known names.

**Test.** `TestJavaScriptSaysWhenItWouldChangeAValue`.

**Cost.** None.
