# Transfers18: A sound peer that was taken for slow held up convergence

2027-01-06. Fixed. Feared by the developer of [Transfers7](bug-transfers7-too-slow-for-a-handshake.md), whose fix brought it, and shown by its reviewer. It was never released.

**How it showed.** Two stalls within one opening make a peer on an ordinary line count as slow. One more fault then broke the bound of 20 rounds, in five ways.

**Cause.** Only the end that had called could end a slow peer's 30 to 300 rounds of silence, and only if that peer came back.

**Fix.** No waits can tell stalls from a slow line, so the mistake is left, and made harmless.

| what held it up | now |
| --- | --- |
| A dead link, whose answering end alone could call | That end knocks too, from ten rounds of silence |
| A state delta over a call back, whose sender had restarted | A prompt handshake with that peer counts as a knock |
| A call to a peer that had gone behind NAT | After five rounds the other way is tried beside it |
| Such a call, begun while there was no link | It is given up for a new link, and made again |
| A sender that had died, though another had the edits | It gets the usual time, if its link is quiet and a prompt one is ahead |

**Tests.** The stories in `stalls_test.go`. The schedules were also played with every peer forced to be slow and borne for 300 rounds: 9 of 50 `UnevenMembers` missed the bound before, and none of 200 after, nor of 600 random ones.

**Cost.** A silent slow link is knocked at from both ends. A sound member breaks off a state delta from a slow one at a long silence, as it used to, while others have edits for it.
The runs on real slow lines in Transfers7 and Transfers14 were not repeated. Their stories pass.

**Not shown either way.** These still bear a slow peer's whole silence: a call back that NAT drops while its link lives, a dead asker's place at its sender, and the routes over a dead link, which put off a search for a bridge.
