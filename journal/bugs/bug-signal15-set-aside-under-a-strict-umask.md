# Signal15: An edge could not read that root had accepted its loss

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of [Gate8](bug-gate8-a-strict-umask.md).

**How it showed.** Under umask 077, `depot edge outbox --set-aside` exited with 0, and `orphans_kept` never ended (D52).

**Cause.** It leaves two files, and only one was made readable.

**Fix.** One function leaves both.

**Test.** `TestTheServiceCanReadWhatAnOperatorWithAStrictUmaskAllows`.

**Cost.** None.
