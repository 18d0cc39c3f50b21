# Use identities and tokens that can be checked with no link

2027-01-04. In force. The authority and the token key [can now be rotated](key-rotation.md).

**The problem.** A depot must recognise peers, tokens and contexts while it is cut off, and perhaps with a wrong
clock. So nothing may be looked up elsewhere, and little may depend on the time.

- **Tokens are signed, and members hold only the public key.** An HMAC under the cluster's secret would be cheaper, but then
  any stolen depot could mint admin tokens. A signature check took 76 µs, over ten times the API's other work on a read, so
  genuine tokens are remembered: 57 ns (`BenchmarkVerify`, one run). Expiry and revocation are still checked on every call.
- **Contexts and sessions use an HMAC,** because every member must make them, on every read.
- **Certificates are P-256,** though tokens use Ed25519: the console is served under the member's certificate, and browsers
  do not accept Ed25519 there.
- **They are valid from 1970.** Backdating by a day or a year would strand a depot whose clock resets in a power cut,
  and the start date protects nothing here.
- **Renewal keeps the key.** Then one public file changes, and no crash or half-finished copy can leave a key and a certificate
  that do not match. The price is that replacing a key means replacing the member.
- **Founding syncs every file.** One thousand members took 0.59, 0.68 and 0.89 s (`BenchmarkFoundAThousand`), with 64 at a time.

Only these choices were built; the alternatives have no figures. The authority, the token key and the sealing secret cannot be
rotated in a running cluster. [The guide](../docs/deploy.md#security) says what follows from that.
