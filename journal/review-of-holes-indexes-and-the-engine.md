# Review travelling holes, the indexes and the engine

2027-01-08. In force.

A model that wrote none of it read what was merged after c93f803c, apart from edges, and tried to break it. Each test below was seen to fail first.

| what happened | cause | fix | test |
| --- | --- | --- | --- |
| Four damaged members never exchanged their sound edits | Copies that were ahead took turns at being new, so no member said `no_good_copy` | New copies give 16 rounds of hope in all | `TestDamagedMembersThatMeetOneByOneExchangeTheirSoundEdits` |
| A repair never gave up while others wrote | Edits in flight brought the clock nearer to each new copy | Only coming nearer than to that source's last copy is progress | `TestOtherMembersEditsDoNotPutOffNoGoodCopyForEver` |
| A state delta joined two lives, though a member with the hashes could be called | Nobody asked it | The asker gives the keepers three rounds | `TestAStateDeltaJoinsNoBranchesThatAKeeperInReachCanTellApart` |
| A volume that was rolled back twice answered from the later image | The served note took the earlier image's count | The count never falls | `TestAVolumeThatIsRolledBackTwiceDoesNotAnswerWhileCutOff` |
| Pages of groups left out a document that had matched throughout | Its entry was of the first page, and its value of the present | It counts in its entry's group | `TestADocumentThatChangesItsGroupBetweenPagesCountsOnce` |

[Spread1](bugs/bug-spread1-current-copy-is-refused.md) has since been fixed. [Override1](bugs/bug-override1-refill-ends-in-doubt.md) is fixed.

**Joined lives are still possible.** In seed 7700415 of the troubled reverts the keepers are cut off as the state delta begins. With the excuse for joined lives removed, that seed and 7700331 lost writes in all 20 plays,
in all 40 with a wait of one round, and in 2 of 20 with a wait of ten. Only a wait with no end would be sure, and one absent keeper would then stop a member from catching up.
Keepers are asked only where the end that is ahead should have had the hashes, which among 600 is for three members' origins.

The arguments for the limits of P14, Trust16, Trust23, Transfers16 and Salvage1 hold, for a member with no counter outside its disk.

## What found nothing

- A reading of the order of the two syncs, of `$max` and `$min`, of backward walks, and of each function that left `replica` or `node` beside its old text.
- 120 histories of indexes on three hot keys, with edits out of causal order, carried contexts, collapses, watermarks and a follower that lagged.
- Three real members under 11,900 batches, ten kills, and restores, a wipe and damaged index tables. All 338 counts and 326 paged queries that were answered were right. So were odd numbers and strings, bad selectors, and a token's prefix.
- 400 histories of repairs, with 2,371 state deltas that carried holes, gave no wrong answer. They found the stall above, and the model of repairs now plays such histories too.
- Fresh schedules of queries, rot, documents and reverts from seed 31000000. After the fixes, 1,125 more of rot and reverts from seed 32000000.

## The tests that had changed

| what had become looser | now |
| --- | --- |
| Any sound member could refuse keys of which one member had had no good copy | Only one that lacked that member's edits, or was down or not ready, may |
| A member that was salvaged for a branch it had left counted as a sign of joined lives | It does not |
| No mutation sent holes too early | `R14 last way` does |
| P14's retry had no test | `TestARetryOnADiskThatOnlyPretendedToSyncWritesNothingOnceAPeerIsInReach` checks what can hold |
