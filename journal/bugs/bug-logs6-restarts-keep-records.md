# Logs6: Idempotency records never expire at a member that keeps restarting

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A member that always restarted within ten minutes kept every idempotency record, and any `retries_in_doubt` lasted as long.
A quiet member whose log had been set aside also began its doubt again at every start.

**Cause.** An era is ten minutes of running time, and each start counted from nothing. A new era was also only in memory until the store's next flush, so a crash could take it back.

**Fix.** While a record or a doubt is waiting to expire, the member notes the era and its age in `era.json`, at gaps that double up to a minute. A start goes on from there, and begins again an era that a crash took back.
It believes only a note of the store's last incarnation, so none outlives its store. A doubt that begins at a start sets the age back to nothing. The wall clock would not do, since a jump would expire records early.

**Tests.** `TestDoubtEndsAndIdempotencyRecordsExpireThoughTheReplicaKeepsRestarting`, `TestRestartsCutNoIdempotencyRecordsLifeShort` and `TestTheDoubtAfterADamagedLogLastsItsTimeHoweverOftenTheMemberRestarts`.

**Cost.** One small synced file a minute, which release 1.0 ignores. Up to half of a short run goes uncounted, and all of one on a disk that has no room for the note, and so takes no new record either.
