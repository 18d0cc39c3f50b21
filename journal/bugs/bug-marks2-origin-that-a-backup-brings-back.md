# Marks2: A member refuses its lost disk's contexts once a backup brings back part of an origin

2027-01-09. Fixed. Found by reading the code for [Marks1](bug-marks1-damaged-log-taken-for-a-resume.md).

**How it shows.** York starts while it is cut off. It writes, takes a backup, writes again, gives a context, and loses its disk before any of those edits has left. After its refill it takes the context.
Leeds is then restored from the backup, and from then on York refuses the context with 428, against D3. Nothing is changed, and a fresh read cures it.

**Cause.** A refill notes as explained only the origins that have edits by its end, and this one had none. The backup brings its first edits later. York then holds part of an own origin that nothing explains, as it would after a resume.

**Fix.** A context has the number of the incarnation that issued it, as a session does. A disk notes the numbers that came before its refill, and takes their contexts. A resumed machine has had no refill, and still refuses.

**Not chosen.** Counting as explained each own origin that a disk first hears of from a peer. A machine that is resumed twice from a snapshot taken before its first write hears of its origin in just that way.

**Cost.** About ten bytes in each context. One from release 2.0 has no number, and is judged as before.

**Test.** `TestAMemberTakesItsLostDisksContextsThoughABackupBringsBackPartOfTheirOrigin`.
