# Console3: A tilde in a new field's name was read as an escape

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the console.

**How it showed.** `gap~1mm` was stored as `gap/mm`, and adding `a~b` replaced the field of that name in silence.

**Cause.** A typed name was used as a JSON Pointer, and pointers were shown as names.

**Fix.** `label` and `pathOfLabel` convert between the two, for forms, searches and indexes. Names are literal, and one that has a slash is written in quotation marks.

**Test.** `TestAFieldHasTheNameThatWasTyped`. An older test now presses `Remove parts/"a/b~"`, where it pressed `Remove parts/a~1b~0`.

**Cost.** None.
