# D11: An increment inside an array was stored as text

2027-01-05. Fixed. Found by an independent review of documents in release 1.0.

**How it showed.** `Counter.Add(-4)` inside a slice replaced a count of 800 with `{"$inc":-4}`. `inc` did the same in Python and JavaScript.

**Cause.** An array is one value, and is stored as it is spelled.

**Fix.** Each client's update refuses it with `bad_request`. Such text that an array already holds is kept.

**Test.** `arrays` in `TestEveryClientPassesTheSuite`.

**Cost.** None.
