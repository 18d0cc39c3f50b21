# C6: Correcting the clock of a resumed machine loses its writes

2027-01-05. Fixed. Found by an independent review of causality in release 1.0.

A machine was resumed from a snapshot older than the trails, took a write, and had its clock stepped. The jump made it draw a new origin, without noting that the old one had been this process's.
At its next meeting it looked like any old disk, so no fork was found and the write was lost.

Every sign of a resume now leaves the origin in one way, `Branches.Renew`. `TestAResumedMachineKeepsItsWritesThoughItsClockIsCorrected` shows it. It costs nothing.
