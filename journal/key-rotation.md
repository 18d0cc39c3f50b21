# Keys are rotated by copying files, in two steps

2027-01-05. In force.

**The problem.** The only answer to a stolen `admin/` folder was to found a new cluster, which for 600 depots means exporting
40 million records and visiting every site at once. Some depots are always away, so no step may need them all.

**Options.** None was measured: the choice is about what can go wrong.

| option | for | against |
| --- | --- | --- |
| Replicate the new authority as a roster record | no files to copy | the thief can write that record too, and wins if first. A member with an empty disk would trust only the old keys, and could not ask for the record |
| Three steps: trust both, switch, drop the old | the usual way, and needs no intermediate certificate | three visits to 600 depots |
| **Two steps, the old authority endorsing the new** | a member one step ahead still meets one behind, so "trust" and "switch" are one visit | the authority's certificate must allow one intermediate |

The first step also replaces each member's key, because `cluster init` leaves those beside `admin/`, and a thief takes both.
The sealing secret stays: a context must work however old it is, and the secret is useless without a token.

**A restart is needed** after each step. Certificates are read again while a member runs, but its trusted roots and token keys are
not. Reloading them would have left open the connections that the old keys had made, which are the ones that matter.

**The operator's token.** `admin/token` never expires, and was shown to whichever depot a command talked to. A command that has
the authority at hand now signs a token of five minutes for each request. During a rotation it signs with the old key, which is
the only one that every member accepts. Binding the token to one member was left out: a subverted member can already write anything.

**What is not known from the centre** is which depots have had a step. The operator's tool for copying files has to say.
