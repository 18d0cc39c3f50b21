# Merge9: Hashed bans that release 2.0 had stored stopped a tablet

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes.

**How it showed.** A client deleted a document at a member of 2.0, with an upgraded member's context that had over 128 kB of bans. A tablet then stopped pulling.

**Cause.** The fix of [Known7](bug-known7-dropped-bans.md) gave hashed bans paths of raw bytes. A delete at 2.0 copies all its context's bans into the record, and a tablet refuses a path that is not UTF-8.

**Fix.** The hash is eight ASCII bytes, which hold the same 56 bits. Stored, such a ban matches no field, and goes as any other does.

**Test.** `TestTheHashedPathsOfAContextAreText`.

**Cost.** One byte for each hashed ban, within the same 52 kB.
