# Trust22: Closing a witness beside an expired member left no copies

2027-01-06. Fixed.

Found by an independent tester of the fix for [Trust19](bug-trust19-copy-that-no-voucher-knows-of.md).

**How it showed.** York had opened Leeds, Hull, Derby and Crewe, with all up. Crewe expired, and Leeds was closed. York's writes then got 202 though Hull and Derby had them, and its drain never ended. The same befell the last of two founders.

**Cause.** The fix for Trust19 brought it in. Whether all knew of Hull was asked only once its witness had gone. By then the watermark had passed Crewe's last report, which therefore showed nothing.

**Fix.** The node state remembers that a stable admission is known to all, as soon as every member's own report shows it. That is used only once the identity lists no other member, so a witness that has lost its disk still ends the count.

**Test.** `TestAMemberThatAllKnewOfOutlastsItsWitness`, in both formats.

**Cost.** One more optional field in the node state, which release 1.0 passes over. Nothing is noted while a member is expired, or has not reported since this one started. If that was always so, Trust19's cost applies: the expired member must return or be removed ([Trust23](bug-trust23-drain-waits-for-an-expired-member.md)).
