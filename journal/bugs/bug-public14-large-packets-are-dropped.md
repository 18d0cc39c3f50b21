# Public14: A line that dropped large packets in silence never linked

2027-01-10. Fixed. Found by a model that ran two members in a network namespace whose filter dropped packets of over 1,400 bytes, as a badly set up tunnel does.

**How it showed.** No value arrived in 60 seconds. The status said that the other member "did not answer", and advised a check of the port, the clock and the certificate.

**Cause.** The first message of TLS carries a post-quantum key, and so fills a packet. Linux tries smaller ones only if `net.ipv4.tcp_mtu_probing` is set, and no socket option turns that on.

**Fix.** Package `mtu` dials for members and edges. As a connection is closed it reads the kernel's account of it, and after a stall it asks for segments of 1,200 bytes, which binds both ends.

| what a young connection shows as it is closed | what follows |
| --- | --- |
| A later packet has arrived, either way, and an earlier one never has | Small segments for an hour. The status says `packets_dropped` once they get through. |
| A large packet was never acknowledged, or nothing came back | Small segments for 30 seconds, at most every ten minutes if that is in vain. Nothing is said. |
| The same, while a small connection to that address is being answered | As in the first row. |

| edge's line drops large packets | seconds until a value of 100 kB has gone each way | is the cause named by then? |
| --- | --- | --- |
| going up, or both ways, with TLS | 11 | yes |
| coming down, with TLS and an answer of one packet | 11 | no |
| coming down, with no TLS | 46 to 92 | yes |
| going up, with no TLS | 71 | no |

Two members link after 6 seconds. Each figure is from one or two plays of the scenes, on a busy machine.

**Rejected.** Small segments always: that is simplest, and costs about 1% of an ordinary line, but it names nothing, and a network of large frames would carry up to 50 times as many packets.
Falling back after any handshake that times out, and saying so: a peer that hangs looks the same, and its operator would be sent to the wrong place.

**Wrong guesses.** We first relied on the small last packet of a message getting through. An answer of one large packet has none, and nor has an upload that fills TCP's first window. Hence the trial.
An edge then still stalled twice, since its retry took another old connection from the pool. Any silence now empties that.

**Left.** A line that carries under 1,260 bytes, and tablets, whose sockets are the browser's. A connection that was made with small segments keeps them until it ends. Very heavy loss may be taken for this fault.

**Test.** The scenes `Public14` and `Public14b`, and the tables in `internal/mtu`.
