# C16: A run that had failed still declared the loss

2027-01-05. Fixed. Found by an independent review of causality in release 1.0.

**How it showed.** With a log that could not be opened, `depot damage accept` failed, and had declared the loss to the cluster three times. That cannot be undone.

**The cause.** The replay of the log and the declaration were both arguments of one `errors.Join`, so both ran.

**The fix.** The attempt returns after a failed replay. `TestNoLossIsDeclaredByARunThatCannotReadTheLog` shows it. It costs nothing.
