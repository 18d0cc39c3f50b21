# Start and serve whatever the network does

2027-01-08. In force.

## The problem

A member bound its declared address at the start, and exited if it could not. Small scenes in network namespaces showed three results:

- A depot that restarted while its name server or its address was gone did not serve its crews at all.
- Debian maps a machine's own name to 127.0.1.1. Two members that were declared by name bound that, and never linked. Nothing said why.
- With `--peer-listen`, calls left from that address, so members of different families could not call each other.

## Where to listen for peers

| option | link down | own name is loopback | behind NAT | several members on one machine |
| --- | --- | --- | --- | --- |
| bind the declared address, as before | exits | no link | needs a setting | works |
| the same, and try again in the background | serves | no link | needs a setting | works |
| always bind every address | serves | links | links | need different ports |
| **every address for a name; for an IP that one, or else every address** | serves | links | links | work if declared by IP |

The options were weighed against those scenes, and only the last was built. Looking a name up and passing over loopback answers was rejected unbuilt:
it needs the name server, binds one family of two, and goes stale when DHCP moves the machine. The peer port takes only members' certificates, so binding it widely shows nothing.

A port that cannot be bound is tried every second, and raises `not_listening`. The member links by its own calls meanwhile.
A call leaves from the address in `--peer-listen` if it can, since firewalls and the lab's links go by that, and otherwise from wherever the kernel chooses.

## Where to listen for clients

`--listen` is never widened, since it may be what keeps plain HTTP or `/metrics` off a network. An IP that is absent is waited for.
A name that cannot be looked up is bound as it last resolved, which one small file remembers. So a mistyped address that is well formed logs a warning and waits: nothing tells it from a link that is down.

## The rest of the start

| trouble | now | why not otherwise |
| --- | --- | --- |
| the log's reader goes | `SIGPIPE` is ignored | |
| the log's reader stalls | a line waits one second, and then lines are dropped and counted | a queue would lose its lines in a crash, with a sound reader too |
| no `statx` | the change time stands in for the birth time | the inode alone is often used again by a copy that is put back |
| Kubernetes' variables | ignored by their form | a warning for every unknown variable would let `DEPOT_MEMROY` through |
| a missing folder or certificate, a malformed address, an origin that no browser sends | exit code 2 | a port in use, or an I/O error, may pass, and stays 1 |

**Tests.** `TestServeWhateverTheMachineDoes`, `TestScripts/settings`, `TestAStalledReaderOfTheLogCostsLinesAndSaysHowMany`.
