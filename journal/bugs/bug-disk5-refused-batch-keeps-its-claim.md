# Disk5: One refused batch kept a member full

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of disks.

**How it showed.** With 10 MiB free, a batch of 6 MB was rightly refused. So was every later write and edit, until a restart.

**Cause.** The log went on seeking blocks for the refused batch, which made the volume count as full, so no smaller write reached the log to replace that wish.

**Fix.** A client's write of 64 KiB or more is compared with the room before the log is asked. If the log refuses it all the same, as under a quota, the wish is withdrawn.

**Test.** `TestAWriteThatIsTooLargeForTheDiskKeepsNoSmallOneOut`.

**Cost.** A large write needs three times its size above the reserve, and one more call to the kernel.
