# Disks44: a witness that a power cut tore was taken for a damaged one

2027-01-05. Fixed.

**How it showed.** By reading, and then in a test. Since [Disks40](bug-disks40-short-log-and-a-damaged-witness.md), a plain power cut could set a sound log aside. The member then waited for the others, and named a loss that there was not.

**Cause.** The note in `log/synced` is written in place, and grows with its numbers and origins. A file system may write the new bytes before the file's new length, and may tear a note of several sectors. The simulated disk does neither.

**Fix.** A bad note that runs past the end of the file or of its first sector says nothing, if its size fits its count of origins. What is written has not changed.

**Tests.** `TestAWitnessThatAPowerCutToreIsNotDamage`, and `TestNoFlippedBitOfAWitnessPassesForATornWrite`.

**Cost.** Damage that cuts the file short, or that hits a note of some fifty origins or more, is no sign any longer. Nor is about 2% of random garbage. With the end of the log lost too, that is [P14](bug-p14-disk-with-no-trace.md).
