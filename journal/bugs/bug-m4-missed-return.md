# M4: A depot that was away for a tenth of the retention was refused

2027-01-05. Fixed. Found by an independent review of trimming in release 1.0.

**How it showed.** A depot came back from a long outage while a bystander was cut off. The bystander returned during the depot's next, short outage, and expired it, or trimmed past it.

**Cause.** Verdicts and watermarks spread from any member, but what clears them came only in the subject's own reports, which need a route.

**Fix.** Links carry a *sighting* of each member that has no route: its last beat and its last resync. A later beat than this member knows of forgives the time that [its sender has forgiven](bug-expiry1-sightings-forgive.md), and a later resync ends the expiry.
Passing on the last report itself would have been simpler, but an old report could then count as fresh for a disk that is waiting (R16).

**Test.** `TestAMemberThatMissedADepotsReturnDoesNotCountFromTheOutageBefore`.

**Cost.** Sightings need format 2, and take about 15 bytes on each link for each member that goes away.
