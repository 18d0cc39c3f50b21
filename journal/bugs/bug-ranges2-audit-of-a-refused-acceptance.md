# Ranges2: The audit log said that a refused run had accepted a loss

2027-01-06. Fixed.

**How it showed.** Suspected by the promise check, and shown by an independent tester, on real processes. Once any loss had been accepted, a `depot damage accept` that was refused or cancelled logged "accepted the loss of damaged records". No data was affected, and it was never released.

**Cause.** Since C15's fix a run returns every loss so far, and the log went by that list.

**Fix.** A run that fails and has accepted nothing returns none.

**Test.** `TestAnAcceptanceThatIsRefusedListsNoEarlierLoss`.

**Cost.** None.
