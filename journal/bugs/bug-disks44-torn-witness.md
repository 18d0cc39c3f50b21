# Disks44: a witness that a power cut tore was taken for a damaged one

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** By reading, and then in a test. Since [Disks40](bug-disks40-short-log-and-a-damaged-witness.md), a plain power cut could set a sound log aside. The member then waited for the others, and named a loss that there was not.

**Cause.** The note in `log/synced` is written in place, and grows with its numbers and origins. A file system may write the new bytes before the file's new length, and may tear a note of several sectors. The simulated disk does neither.

**Fix.** A note now fills exactly one sector, so that writing it neither tears nor changes the file's length. The first is synced when the log is opened, and the empty file `log/witnessed` then says so. From then on, whatever is not a note is damage.
If the own origins do not fit, the first sector has the note without them, and the whole one follows.

Release 1.0 reads these notes, and takes one without its origins to say nothing. Its own logs are not witnessed. There, a bad note that runs past the end of the file or of its first sector says nothing, if its size fits its count of origins.
That was the first fix, for every log. It let 2% of random garbage pass, and any damage to a note of some fifty origins.

**Tests.** `TestAWitnessThatAPowerCutToreIsNotDamage`, `TestNoFlippedBitOfAWitnessPassesForATornWrite`, `TestNoDamageToAWitnessPassesForATornWrite` and `TestADamagedFileIsKeptIfItsWitnessIsAbridged`.

**Cost.** Four more syncs when a log is made. A member that has gone back to release 1.0, and whose power is cut in a note of fifty origins, may have its log set aside at its next upgrade.
