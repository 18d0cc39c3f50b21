# Keep a report's beat rising across restarts

2027-01-04. In force.

**The problem.** In [the check of 50 members](fifty-members-with-no-log.md), a member that was alive was expired again and again.

A report's beat was the wall clock in seconds, or one more than the last. Seconds had been chosen to save a byte. With
more than one report a second the beats ran ahead of the clock, and after a restart they began again below it. The
member's neighbours put that right, but only if they still held its old report. A member further off that did hold one
ignored the new reports, passed the old one on at each change of route, and expired its author. Beats now count
milliseconds (`TestAfterARestartAMembersFirstReportIsNews`). Our first guess was a lost route.

The same could still happen if a member's wall clock was set back and it restarted together with all its neighbours. So
beats now come in blocks of 256, each starting at the wall clock or at the end of the last, whichever is higher, and that
end is kept in `standing.json` (`TestBeatsRiseAcrossRestartsThatSetTheWallClockBack`). A lease of a minute on the wall
clock was turned down without a trial: each restart would carry the beats ahead of the clock, which is all that a member
with a lost disk has to go by. What remains takes three things at once: the clock set back, the neighbours restarted, and
the disk lost or its last save missed. That costs resyncs until the clock catches up, and never an answer.
