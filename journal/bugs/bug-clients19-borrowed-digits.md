# Clients19: JavaScript's update gave a new number another field's digits

2027-01-06. Fixed.

**How it showed.** Found by independent testers of the clients: one read it, and another showed it on a real member. A field that was set to 2^53 was stored as 9007199254740993, since another field had that.

**Cause.** A number that JavaScript rounds was written back by its value, wherever it stood. A copy cannot be told from a new number.

**Fix.** It refuses such a number with `unseen_field`, as Go does. Elements that have not changed still go back as they are stored.

**Test.** `arrays` in `TestEveryClientPassesTheSuite`.

**Cost.** Copying or moving a rounded number, or editing an element that has one, now takes a `patch`.
