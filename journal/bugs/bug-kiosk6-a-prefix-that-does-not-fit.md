# Kiosk6: A tablet cannot take back a prefix that does not fit

2027-01-10. Open. Found by an independent tester, a model. Release 2.0 has it too.

**How it shows.** A tablet with 6 MB of storage adds a prefix of 20 MB. The copy stops at `disk_full`, and so does every save. So do `configure()` and `Tablet.open()` with the first prefixes (G30, G31).

**Cause.** Changing the prefixes puts the head, and the rows that the comparison has staged leave no room.

**What failed.** `configure()` first deleted the staged rows of the dropped prefixes, with no put, and ended the pull. All 1,770 rows went, but Chromium's count of the storage rose from 4.8 to 5.7 MB of 4.
It was the same 40 seconds later, after the store had been closed and opened. It seems to free small rows only when further writes make it compact, which may be the cause of [Halt4](bug-halt4-a-full-tablet-pulls-nothing.md) too.

**To avoid it.** Give a tablet only prefixes that fit. Once it is full, open it with the prefixes that it has, which lets it read and send. When `flush()` has returned, delete the store.

**Test.** `TestATabletTakesBackAPrefixThatDoesNotFit` is expected to fail.
