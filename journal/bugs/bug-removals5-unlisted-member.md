# Removals5: A new member waited for one that nobody could remove

2027-01-06. Fixed.

Found by an independent tester of the fixes for Trust15 and Removals2.

**How it showed.** Hull and Derby were added at York while Leeds was away, and York lost its disk. Hull never opened. Derby's identity listed it, so Derby waited for it. York and Leeds had no member of that name to remove, and Derby was `syncing`.

**Cause.** A removal names a member of the roster, and Hull's admission had been lost with the disk.

**Fix.** If the member that is asked lacks the name, `depot member remove --force` declares it from its identity in the operator's folder, and then removes it.

**Test.** `remove_unlisted.txtar` in `cmd/depot`.

**Cost.** It needs the operator's folder, and fails if another member has since taken that address. No format changes.
