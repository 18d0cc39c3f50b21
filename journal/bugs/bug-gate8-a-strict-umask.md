# Gate8: An edge could not read what root had allowed

2027-01-09. Fixed. Suspected by an independent tester, a model, and reproduced in a test.

**How it showed.** Under umask 077, `depot edge outbox` left a file that only its owner could read.

**Cause.** The file's mode followed the umask.

**Fix.** It is made readable. It holds no secret.

**Test.** `TestTheServiceCanReadWhatAnOperatorWithAStrictUmaskAllows`.
