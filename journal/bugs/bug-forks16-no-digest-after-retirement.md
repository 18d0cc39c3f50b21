# Forks16: An origin that was retired in format 1 had no digest to compare

2027-01-06. Replaced by [finding forks](../forks.md).

Found by an independent tester of forks, on real processes. The fix of [Forks1](bug-forks1-trail-out-of-reach.md) caused it.

**How it showed.** A damaged log cost a member its last edits, and their origin was retired short of them. An image of its disk was put back, and they spread. It was put back again, or the member was killed before it had caught up.
The member then said `edits_in_doubt` and waited for an operator, though its peers held exactly its edits and no trail had expired. Release 1.0 went on, and was right. Finalizing did not help.

**Cause.** A digest of format 1 is made from the one before it, and a sweep drops that. So the peers had no digest of any edit that came after the retirement. Nor did format 1 keep the digest that an origin ended with, as format 2 does.
Until Forks1 a guess hid both: a disk that ended just where its peer did was taken to be the same.

**Fix.** The guess stays gone, and the digests are kept.

- An origin that goes on after its sweep takes its digest from the trails: `TestAnImageIsComparedWithEditsThatCameAfterTheirOriginWasRetired`.
- The end of a retired origin is kept for good in format 1 too: `TestAnImageOfAStoppedMemberBringsNothingBackThoughItsOriginHasBeenRetired`, which had been given an operator in that format and needs none again.
  So a second life of just the first's length is now found there: `TestRecoveryKeepsASecondLifeThatIsJustAsLongAsARetiredFirst`.
- Release 1.0 never reads those ends, and would leave one under its old name in a rename. So an end of format 1 is not believed beyond a fork of its origin: `TestAnEndOfFormatOneIsNotBelievedOnceItsOriginHasForked`.

**What it costs.** About 50 bytes for each origin that is retired in format 1, and one read of the trails when such an origin goes on.
What release 1.0 itself has forgotten stays forgotten. If every peer in reach ran that when it took such edits, or when it retired an origin whose trail has since expired, an image that ends there still waits for the operator.
`TestAnImageNeedsNoOperatorThoughReleaseOneRetiredItsOrigin` shows both, and is expected to fail. Damage to the trails stands in there for that release.
