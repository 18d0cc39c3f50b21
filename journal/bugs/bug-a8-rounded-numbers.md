# A8: An update stored rounded numbers

2027-01-05. Fixed. Found by an independent review of the API and the clients in release 1.0.

**How it showed.** In JavaScript, adding to a list of 64-bit tags stored the others rounded. Python did the same to long fractions, and Go to numbers in an `any`. Python also took any answer with an integer of over 4,300 digits for a broken connection.

**Cause.** An array is sent whole, from the numbers as the language had parsed them.

**Fix.** Python's numbers remember their text. JavaScript sends unchanged elements as they are stored, and gives a rounded number elsewhere its stored text. If two stored numbers round alike, and it cannot tell which is meant, it refuses with `unseen_field`. For Go, see [A7](bug-a7-undeclared-fields.md).

**Test.** `arrays` in `TestEveryClientPassesTheSuite`.

**Cost.** That refusal. JavaScript's update parses its read twice, and Python's client handles numbers and writes JSON more slowly.
