# Removals6: A removal by force of a name with a slash added the member

2027-01-06. Fixed.

Found by an independent tester of the fix for [Removals5](bug-removals5-unlisted-member.md).

**How it showed.** `depot member remove hull/ --force`, at a member that had not heard of Hull, declared Hull and then said that there was no such member. Trimming waited for it.

**Cause.** The fix for Removals5 brought it in. The name was used as a path, which led to Hull's identity.

**Fix.** The identity must bear the name that was given.

**Test.** `remove_unlisted.txtar` in `cmd/depot`.

**Cost.** None.
