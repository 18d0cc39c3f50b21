# Fourth review: a leaver hands over earlier leavers' edits too

2027-01-04. In force.

In this entry, a *stage* is an incoming state delta, and to *land* it is to install it.

This is the fourth [independent review](independent-review.md).

A fourth reader, who had also written none of it, read the product code from `1f8ca60` to `4050e27`, and then the core, the API and the
peer port whole. **One way to lose acknowledged writes was found.** It is older than this range, as are the other defects. Each has a test that failed before its fix.

## Defects

**Two drained removals in a row could lose what the first had handed over.** A leaving member named only its own edits. If it had taken an earlier
leaver's, it might hold the only copy, and those travel by repair while its own are pushed. All 400 records of the test were lost, with no `--force` and no lost disk.
It now names the edits that it holds of every leaver (2885b1a). The schedules hold a leaver only to its own writes. `TestTwoRemovalsInARowLoseNothingThatTheFirstHandedOver`

**A removed member that was left running could refill an empty disk,** which calls all the members that it was issued with. That disk was then ready, with
the records of the day of the removal. A member that knows of its removal now makes and takes no calls (fe9c1fd). `TestAnEmptyDiskIsNotRefilledByARemovedMemberThatWasLeftRunning`

**A removed member could keep any number of calls open.** It was refused only after its first request, which pings put off for ever and which could
be 32 MiB. So a thief could still use up a member's memory (6da105c). `TestARemovedMemberCannotKeepACallOpenByNeverSayingWhatItWants`

**A watch could miss a whole state delta with no `reset`.** If the disk failed between the landing and its mark in the log, the stage was thrown away, and
the next start knew of neither (559af10). Only power cuts had been tried there. `TestAWatchHearsOfALandingThatADiskErrorCutShort`

**A revoked token could finish a write that it had begun,** and a body may take half an hour (8d3bcb5). `TestAWriteIsRefusedIfItsTokenWasRevokedWhileItsBodyCame`

## Tests that were changed

| test | was it wrong? | is the replacement as strict? |
| --- | --- | --- |
| the oracle's writes in flight (431711d) | Yes. It blamed a read for losing a write that was never made, whose dot a roster record had taken | Yes. We made a leaving member take writes after draining, make them and refuse them, and hide a value. Both versions caught all three |
| hostile frames (ee93cf8) | Yes. It passed with the limit on frames removed | Stricter. It fails without that limit, without either half of it, and, by a timeout, without zstd's cap. It sends no S2, and neither it nor the unit tests noticed when S2's length went unchecked. **Added:** `TestAFrameUnpacksToNoMoreThanItClaims` |

With the fixes, 1,500 schedules from seed 960000 passed at their first run. The outside check was not run.

## Left as it is

All of these were seen by reading, and not tried. The first four are now in the promises or the security guide.

- A process resumed from a snapshot of its memory uses dots twice.
- An empty or restored disk believes a removed member that lies, or that never heard of its removal.
- A member with a full disk sends no state delta.
- An old disk whose roster has one member answers at once.
- Salvage makes an edit again, and all after it, if only what it replaces is missing. The documents speak only of edits after an unreadable one.
- If the disk fills in the instant before a landing writes its last table, reads wait until there is room.

One more has since been closed. A stale member compared a peer's clock with one that might not be synced yet, so a power cut could have left it ready and a little short. It now waits for
that clock to be durable too. **This has no test:** about 850 timings of a simulated member with a slow disk never met the gap.
