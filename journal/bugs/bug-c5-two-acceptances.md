# C5: Two acceptances of one loss left replicas that differ

2027-01-05. Fixed. Found by an independent review of causality in release 1.0.

**How it showed.** Two operators accepted one loss at once, at two members. Both succeeded, and a record had one value at one member and two at the other, under equal clocks.

**The cause.** Each member joined the remnants itself, and the join depends on the ancestors that the joiner knows. Nothing ordered the two.

**The fix.** A member joins nothing if another has declared the loss of the same keys since it did. Each waits until all have its declaration, so at least one of two rivals sees the other's in time.
If the other has already finished, the later declaration makes a hole there again, and the later result replaces it. The lower member tries again, and the higher answers `conflict`.
`TestTwoAcceptancesOfOneLossHaveOneResult` shows it.

**What it costs.** One of the two commands may fail. A member that still runs release 1.0 does not give way.
