# Clients22: `depot delete` said "deleted" of a document that it had read in part

2027-01-06. Fixed.

**How it showed.** Found by independent testers of the clients: one read it, and another showed it on a real member. It exited with 0, and 11 fields were left.

**Cause.** A partial read has a context that has seen only what it showed, and the command did not look.

**Fix.** It says that it deleted a part, and exits with 1. Running it again deletes more.

**Test.** `TestADeleteOfPartOfADocumentSaysThatSomeIsLeft`.

**Cost.** None.
