# Tablet11: On a full device, a tablet stopped reading and sending

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of tablets.

**How it showed.** One save failed on a full file system. Every read then threw `disk_full`, and none of 30 earlier saves left.

**Cause.** Chromium closes a database whose commit finds no room, and must write to open it again.

**Fix.** `reserve.ts` keeps a file of 512 KiB, and deletes it when the database cannot be opened for lack of room. Saves are refused until it fits again.

**Test.** `reserve` in `TestATabletKeepsSyncing`. There the page stands in for the disk. The fix was also run on a full tmpfs.

**Cost.** 512 KiB of the site's quota. Another program may take the freed room first, and a browser without a private file system has no reserve.
