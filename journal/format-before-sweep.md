# Read a store's format before deleting anything in it

2027-01-05. In force.

This was found by [the second recording client](second-recording-client.md).

The runbook said that a binary from before format 5 refuses such a store and leaves it as it is. At `698eb23` the upgrade run with seed 5 killed an upgraded member and started `6a2452c` on its disk.
That refused the store, but first deleted one table. Nothing was lost, and the rest of the run passed.

**The demand was right, and the system was wrong.** That is the judgement of a second reader, who wrote neither the run nor the fix. The run asked for what the runbook said. A store was swept before its
format was read, and `698eb23` did the same to a later one. That does no harm between formats 4 and 5, which share a manifest, but a later format might keep tables that this manifest does not list.

`3777c45` reads the format first. The old binary cannot be mended, so **that promise was withdrawn for it, not kept**: the runbook now says what it does. The first run was not repeated, and would still fail whenever a kill leaves a table.

Its replacement has the same load, faults and seed. It is weaker in one way: the old binary may delete tables that the manifest did not list. It is stricter in another: any other change in the member's whole folder fails, where the first
judged only the store. It passed, and met the same case, one unlisted table deleted. So did a run of 12 refusals by the old binary, which deleted 30 such tables, six of them planted, and nothing else. A third reader compared the two runs, and agreed with this account.

This release gets the first demand, with no exception. Two builds with a higher number, for the store alone or for its manifest too, served under load and were killed, and half a table was planted every other time.
`3777c45` changed nothing in 24 refusals, 23 of them with unlisted tables there. `698eb23` fails that run. Those builds differ only in their numbers, so a real later format has not been tried.
