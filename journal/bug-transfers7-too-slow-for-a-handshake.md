# Transfers7: No link is made on a line that is too slow for a prompt handshake

2027-01-05. Open.

**How it shows.** In the simulation, two members on 2 kbit/s never link. A depot with 8 or 16 neighbours that call it does not get a backlog out on 8 kbit/s, and does on 12. If it alone calls, it does on 6.

**Cause.** A handshake is about 2 KiB each way, and must end within five rounds. A call and an answer may be on the line together, and those that fail are made again at once.

**What was tried.** [Transfers6](bug-transfers6-very-slow-line.md) rations the handshakes, which brought the limit down from some 64 kbit/s. A deadline that grows was not built: it would delay the end of each cut behind a proxy that takes calls and says nothing.
Nor would it do alone, since the heartbeats of 16 idle links take 22 kbit/s with their headers. Such a depot would have to keep fewer links.

**What to do.** Every deadline and heartbeat goes by `--gossip-interval`, so a longer one serves a slower line.

**Test.** `TestAWriteCrossesALineThatIsTooSlowForAPromptHandshake` is expected to fail.
