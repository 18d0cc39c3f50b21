# Check a provider's token against stored keys, and every concurrent version

2027-01-08. In force.

**The problem.** The company's sign-on was refused. The usual verifier fetches its provider's keys, which a depot with no link cannot do.

**The design.** An issuer is a replicated declaration with its keys inside, and go-jose checks the signatures. These were settled on paper.

| question | chosen | rejected |
| --- | --- | --- |
| concurrent changes | A token must pass each version, and gets the roles that all give | Merging the versions field by field: it can pair one's keys with another's audience |
| a sync that meets such changes | It goes on only if they differ in nothing but keys | Writing the latest back: an hourly job would undo a delete |
| a withdrawn key | It gets an `exp`, which every site obeys by its own clock | Dropping it at a later sync: a depot that is cut off would keep it |
| shutting a person out | A declaration of its own | A list in the issuer: a sync or a `PUT` could lose it. A revocation: it cannot be lifted |
| edges | An audience for each | The members' audience: a stolen edge would collect tokens that work everywhere |
| a member that is syncing | 503 | Its old disk's keys and blocks; or 401, which sends people to sign on again |

**Cost.** Genuine tokens are cached, up to 4,096 and 4 MiB of text, until any issuer changes. One member ran on one core of a busy machine. Sixteen callers drew unevenly from 500 provider's tokens of 1,031 bytes, with a role, and in turn from 500 of the cluster's, with plain rights. There were 60 turns in each of three runs.

| the member's CPU | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| a read of 200 bytes | +8% | +12% | +12% |
| a patch | -1% | -2% | +2% |

**So the smallest read misses the aim of a tenth.** In its profile, parsing the headers is 6% and checking the token 5%.

**What failed.** The guess was that hashing a kilobyte for each look in the cache was the cost. Commit 0907ec04 keyed it by the end of the signature. The check stayed at 5%, and three runs gave +12%, +6% and +8%, which is within the noise. It was taken out.

**Tested** against npm's oidc-provider, by its authorization code flow, with ID tokens, access tokens and two kinds of rotation. No other provider has been tried.

## Later: the token goes round net/http

2027-01-09. Admission has read and verified a token before net/http sees the head, and net/http then checked each of its bytes twice. Now a known token's line is cut from the head, and put into the parsed request. A folded line, or a head of over 3 KiB, goes the old way. The verifier also remembers the last token, since one call asks about it four times.

One member on one core of a busy machine, with 50,000 documents. Sixteen callers read unevenly, checked each answer, and drew from 500 provider's tokens of 1,012 bytes with a role, or 500 plain ones of 242 bytes. The figure is the median ratio of the member's processor time, over 60 or 100 turns in random order. Each changed program ran alternately with the old.

| program | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| old | 1.15 | 1.08 | 1.14 |
| the line is cut | 1.11 | 1.06 | 1.10 |
| old, again | 1.08 | 1.07 | 1.13 |
| that, and the last token is remembered | 1.04 | 1.03 | 1.09 |

So the smallest read is now within a tenth, though not by much. The second change's own gain is within the noise. The cluster's token with a role cost 0.96 to 1.04 in these runs.
