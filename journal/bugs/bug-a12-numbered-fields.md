# A12: Python's update overwrote a conflict that it did not show

2027-01-05. Fixed. Found by an independent review of the API and the clients in release 1.0.

**How it showed.** `wagon["axles"][3] = "fit"` replaced two crews' values of that axle.

**Cause.** The field was sent as `"3"`, and looked for among the conflicts as `3`.

**Fix.** The changed document passes through JSON before it is compared. JavaScript now does so too, for values with `toJSON`.

**Test.** `numbered fields` in `TestEveryClientPassesTheSuite`.

**Cost.** None.
