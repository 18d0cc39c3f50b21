# Clients23: The console showed an old value under "Saved"

2027-01-06. Fixed.

**How it showed.** Found by independent testers of the clients: one read it, and another showed it on a real member. After a restore it showed `session_lost` for two seconds, and then the old value beneath "Saved on this depot's disk."

**Cause.** It dropped the session by itself, and the next read cleared the error.

**Fix.** A notice stays until it is dismissed, whichever call met the refusal, and the record that met it no longer says that it is saved.

**Test.** `TestALostSessionIsSaidUntilItIsDismissed`.

**Cost.** None.
