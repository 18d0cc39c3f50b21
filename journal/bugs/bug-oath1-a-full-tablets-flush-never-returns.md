# Oath1: A full tablet called its saves pending, though every member had them

2027-01-09. Fixed. Found by an independent tester, a model. Release 2.0 has it too.

**How it showed.** A tablet filled its storage offline with saves to many keys, and sent them all. `flush()` never returned, and `status()` counted them as pending (G30, G31).

**Cause.** Both went by the stored head, which only a put brings up to date, and the browser refused every put.

**Fix.** They pass over the saves that have been shed from the outbox.

**Test.** `TestAFullTabletSaysThatItsSavesAreMade`.

**Cost.** One more lookup for each stream.

**What is left.** That tablet still pulls nothing: [Halt4](bug-halt4-a-full-tablet-pulls-nothing.md).
