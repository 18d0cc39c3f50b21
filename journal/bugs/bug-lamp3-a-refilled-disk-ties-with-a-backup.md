# Lamp3: A member that was refilled while another was excused can give way to that one's old backup

2027-01-10. Open. Found by an independent tester, a model, that was trying to break [Works1's fix](bug-works1-an-excused-backup-outranks-its-cluster.md), which brought it back. Release 2.0 has it too.

**How it shows.** A member refills from a sound peer, and excuses Leeds. Leeds is restored from a backup of 1.x with a tied generation and a higher digest, accepts stale data, and reaches that member first. The member says `old_generation` (D34, B13).

**Cause.** Neither disk has heard from every member, so they rank alike. A report does not say whether its author has, so the refilled member cannot tell a sound voucher from an accepted backup.

**Not chosen.** To rank every refilled disk as current cures this case. But a copy of an accepted backup could then stop the whole cluster, and this stops one member. An exact cure needs a voucher to report its rank.

**To avoid it.** Do not accept stale data on a backup of 1.x while a sound member exists.

**Test.** `TestADiskThatASoundMemberHasFilledWinsATie` is expected to fail.
