# Clients21: A command whose write was in doubt never showed what it replaced

2027-01-06. Fixed.

**How it showed.** Found by independent testers of the clients: one read it, and another showed it on a real member. `depot put` lost its answer and exited with 7. The write had been made, and the old value was on neither stream. `delete` and `patch` did the same.

**Cause.** The receipt was printed only after a success.

**Fix.** After an unknown outcome it goes to standard error.

**Test.** `TestAWriteInDoubtShowsWhatItMayHaveReplaced`.

**Cost.** None.
