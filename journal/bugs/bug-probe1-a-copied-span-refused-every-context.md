# Probe1: A key refused every write after release 2.0 had taken a joined context

2027-01-09. Fixed. Found by an independent tester, a model, in the area of this round's fixes.

**How it showed.** A context of 80 writes by turns was used at a cut-off member on 2.0. Upgraded members then answered 428 even to the context of their own read.

**Cause.** The fix of [Shed8](bug-shed8-joined-gaps-removed-unseen-values.md) notes its span as an abridged ban. Release 2.0 copies that into the record, and reads passed it on.

**Fix.** A read leaves out a record's abridged bans.

**Test.** This bug's scene.

**Cost.** None.
