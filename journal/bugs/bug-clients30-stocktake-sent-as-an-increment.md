# Clients30: Go sent a stocktake as an increment

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes. A program put a new `Counter` of 100 in place of one in conflict, and 90 and 95 became 190 and 195. Two such stocktakes of a stored 0 gave 200.

**Cause.** [Clients10's fix](bug-clients10-moved-counter.md) knew a replaced Counter only by its count, and these read as zero, like a new one.

**Fix.** A Counter remembers whether it came from the document. A new one sets a stored field, and is refused with `ErrUnseenConflict` at a field in conflict.
A plain field in conflict that is set to its zero value has not changed for `UpdateDoc`, so that still writes nothing, as its comment says.

**Test.** `TestANewCounterSetsItsFieldThoughThatReadsAsZero`.

**Cost.** Adding to a counter in conflict is refused if it is in a map or behind a nil pointer, since the program must then make the Counter. `Patch` with `Inc` does it. A Counter that was read as zero no longer equals `Counter{}`.
