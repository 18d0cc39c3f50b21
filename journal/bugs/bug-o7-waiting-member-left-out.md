# O7: A restored disk answered without a peer that was waiting too

2027-01-05. Fixed. Found by an independent review of the operator's procedures in release 1.0.

Two of three members were waiting, and one of them had all its records. It was left out of the count, so the third, which was far behind, vouched alone. The restored disk showed a record that it had shown as deleted.

A waiting member cannot vouch, but its report still says what it holds, and that must now [be covered like any other](bug-p13-refill-without-its-write.md). Waiting members fill each other, so none waits for another to answer.

`TestARestoredDiskWaitsForWhatAnotherWaitingMemberHolds` shows it. It costs the time to copy what that member holds.
