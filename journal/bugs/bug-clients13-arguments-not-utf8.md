# Clients13: The command line changed arguments that are not UTF-8

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on a real member with no fault. A value in Latin-1 was saved with U+FFFD in it, and two such keys became one, so that a put replaced the other's value. Import did the same to half of a surrogate pair.

**Cause.** The parser of arguments passes each string through JSON, and `encoding/json` replaces what it cannot hold.

**Fix.** Arguments keep their bytes, so a value is saved exactly, and the member refuses such a key. Import refuses such a line.

**Tests.** `records.txtar` in `TestScripts`, and `TestABadLineIsNamed`.

**Cost.** None.
