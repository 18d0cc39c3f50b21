# Latch3: After a restore sets one save aside, a tablet sends its readings in quadratic time

2027-01-10. Open. Found by an independent tester, a model, that was trying to break [Kiosk12's fix](bug-kiosk12-a-reading-was-thinned-for-emptied-ones.md), which caused it. That fix stays, since a lost reading was worse.

**How it shows.** A tablet dropped a prefix, and every member was restored. Of 4,000 `$max` readings under another key, 2,645 were still pending after 43 s, where all used to leave in 9 s. A read took up to 8.7 s meanwhile (G22, G28).

**Cause.** Once a stream has a save set aside, none of its resent writes thins that stream's values, whatever their key. Each reading stays as a version.

**Not built.** A write could still thin the values that it beats itself. Its list does not say which those are.

**Test.** `TestATabletThinsItsReadingsThoughAnUnrelatedSaveIsSetAside` is expected to fail. It passes without Kiosk12's fix.
