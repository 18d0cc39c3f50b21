# Known3: An expired member showed a deleted value beside its successor

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the known limits.

**How it showed.** A client read a key whose delete had been trimmed, and wrote with that context at a cut-off member that had expired. That answered 200, and showed the deleted value as a sibling.

**Cause.** A context needs only the stable versions that its record still names. A record that has been trimmed whole names none.

**Fix.** While some member is expired, every context also has *witnesses*: the last stable dots of the eight origins that have written latest. A member that lacks one answers 428. No sound member does, and they remove nothing.

**Test.** `TestAnExpiredDepotRefusesAContextThatHasSeenADeleteWhichIsTrimmed`.

**Cost.** Meanwhile a context has about 100 bytes more, and the expired member refuses nearly all that come from others. At first a member of release 2.0 answered 400 to them ([Merge4](bug-merge4-contexts-beside-2-0.md)).

**What is left.** It is exact for a clock of up to eight origins. With more, it misses a member that has all that those eight have written, and still lacks an earlier delete: the cluster must have been idle since the cut. It also misses while the issuer has taken a peer's watermark, and has yet to expire the member itself.

**Not chosen.** Another key's dot in `Needs` must be in `Seen` too, where it could remove an unseen write. A reserved record for each expiry would make trimming wait for a write, which a full disk cannot make. The whole watermark is exact, but takes 7 kB among 600 members.

**Fixed since.** [Known3b](bug-known3b-delete-before-eight-witnesses.md). The case of an issuer that has yet to expire the member could not be made to show. It was tried with an issuer that had a longer retention, was cut off, was down, was refilled or had just joined: each had adopted its peers' verdict by the time it trimmed.
