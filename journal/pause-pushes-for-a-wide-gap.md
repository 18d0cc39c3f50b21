# Pause live edits while a wide gap is replayed

2027-01-04. Replaced by [the protocol core](protocol-core.md), where this is the phase of catching up.

A 10 s `outage` once moved 1.43 times the compressed size of what was missed, where 1.3 is allowed. Dots and
framing account for 1.17. With the returning member slowed by a busy loop on its core, we saw 1.34 and 1.55, and in
the second 60,299 of 200,926 edits came twice, with no replay at all.

A gap under 200,000 edits was left to pushes. They filled the links' buffers just when routes were least settled,
and a change of route subscribed afresh from the member's clock. Now a member that returns to a wide gap pauses
pushes in its first message, and asks for a replay. The same setting gave 1.18 twice, with no duplicates.
Only nudging the repair was not enough, since the subscription could leave before the pause.
`TestAnOutagesBacklogIsSentOnce` had half of its edits come twice before the fix. On an overloaded machine, up to 4%
still came twice, for a ratio of 1.23.
