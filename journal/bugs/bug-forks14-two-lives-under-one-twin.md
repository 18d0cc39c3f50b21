# Forks14: Two recovered lives shared a twin, and one lost its increments

2027-01-06. Fixed. Found by its developer while fixing Forks10.

**How it showed.** A machine is resumed from two snapshots of one life. Each time it adds to a counter, and loses its store. If the two have no dot in common, the counter lacks the increments of one.

**Cause.** A twin counted as free if it lacked the dot in hand, so both took the first. Their running sums were then one series, in which the later takes the place of the earlier.

**Fix.** A twin that has any copies is taken, unless some of them may be of the logs' own edits and none is known to be another's. `TestRecoveredLivesThatDoNotOverlapKeepTheirIncrements` shows it.

**Cost.** The pass that gathers clues looks under four more names. Lives that do not overlap now use up twins, and a fifth shares one as before ([Forks10](bug-forks10-third-life.md)). Format 1 has no hashes to go by, and is as it was.
