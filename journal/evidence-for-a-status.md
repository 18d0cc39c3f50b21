# Keep the evidence, and derive the status

2027-01-09. In force.

**The problem.** People destroy disks and route clients on a member's word. Several of its answers were flags that had been true once: that it owed no edits, that it was caught up, that its refusal was over.

| answer | its evidence now | derived by |
| --- | --- | --- |
| another disk holds an edit | the report of a member that is not leaving | `Copies.Holders` |
| a removed member's disk may go | the clock that a staying member confirmed, and when | `Gossip.HandedOver` |
| a refusal is over | the watermark that refused this member or a neighbour | `State.Review` |
| it is caught up | when the majority's last messages were sent, and what they had | `Core.CaughtUpAt` |
| it may serve | its removal, its greeting and its disk's state | `Node.mayServe` |

**Who says that a member is leaving.** The asker's roster could, but in [Net1](bugs/bug-net1-removed-member-holds-the-only-copy.md) the asker is just the one that has not heard. So the leaver says it, with the bit of its report that a damaged member sets.
That needs no new bytes, and release 2.0 obeys it. A leaver that has not heard still counts, and rightly, since its drain is yet to come.

**The confirmation is not saved.** A saved one would be believed after a week's power cut, in which its author may have lost its disk. It ends when a call to its author fails, when any staying member lacks an edit or the removal, or after 21 rounds.
So a status can be that much out of date after another disk is lost. No status can be fresher than its last message.

**Notices.** An unknown frame ends a link, so a floor travels as a ping with a payload, which release 2.0 skips.

**The test.** `TestAnOperatorWhoBelievesEveryStatusDestroysNoLastCopy` closes depots while links and disks fail. In every round it checks each disk that is said to be safe, and it destroys some. It leaves 22 rounds after a lost disk for the statuses to notice.
