# Trust15: A write was confirmed on a member that its author's next disk would not wait for

2027-01-06. Fixed.

Found by an independent tester of the operator's tools.

**How it showed.** Derby was added at York while the other depots were away. York's write was confirmed with `Depot-Copies: 2`, and it had no `unsent` line. Derby's link dropped, York lost its disk, and the others returned. York showed the overwritten value.

**Cause.** An empty disk waits for every member that the members it knows of know of (R16). Only the lost disk and Derby knew of Derby, which had counted as a copy at once.

**Fix.** A *newcomer* counts as no copy, for `Depot-Copies`, `unsent_edits`, the `unsent` line or a drain. It is a member that this one's identity does not list, until its admission is reported by another member that is no newcomer ([Trust19](bug-trust19-copy-that-no-voucher-knows-of.md), [Trust20](bug-trust20-start-forgets-a-witness.md)).
A caller that is not in the roster counts as none either. So if a write was confirmed on two disks and its author's is lost, the next waits for the other. What is left is [Trust16](bug-trust16-member-that-nobody-knows-of.md).

**Not chosen.** Waiting until *every* member holds the admission would bear any number of lost disks. But then one depot that is away keeps a new one from counting, and with it holds up the removal of the one that it replaces.

**Test.** `TestANewMemberIsNoCopyUntilAnOlderOneHoldsItsAdmission`, in both formats.

**Cost.** A new member counts a round or two later. If every older member goes out of reach before it has reported the admission, it does not count at all: a write that asks for two copies gets 202, and a drain waits. No format changes.
