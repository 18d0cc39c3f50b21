# Forks11: A counter comes out short after a second life is recovered

2027-01-06. Open. Found by its developer while fixing Forks1, in seed 4484 of `TestSchedulesOfTroubledReverts`.

**How it shows.** A counter is read during a machine's first life, after its snapshot. The machine is resumed, adds to the counter, loses its store, and has its edits recovered. The counter is then set with the context of that read.
Every replica shows 454, where the increments come to 473. No trail is damaged, and the seed failed in the same way before Forks1 was narrowed.

**Cause.** Not traced, and no fix has been tried. `TestACounterIsExactThoughItIsSetAfterAnotherLifeHasBeenRecovered` plays the seed, and is expected to fail.
