# Leave off whatever risks data, trust or a whole read

2027-01-10. In force.

**The problem.** A switch that is off by default should say, beside it in the code, what it gains, why it is off, when to turn it on, and which entry decided that.
We listed every flag of the two programs, every option of the three clients, and every boolean of an options struct. 47 comments lacked one of the four, counting each client's copy of a switch apart.

**What counts.** A switch counts if turning it on buys something at a cost. These do not:

- those that only choose what is asked or printed, such as `--json`, `--reverse`, `--count`, `--wait` and `--dry-run`;
- those that choose a benchmark's workload, such as `bench return --empty`;
- fields by which one package tells another a fact, such as `ReadOnly` and `MustExist`, or passes a flag on.

**The choice.** A default never discards a value, widens trust, or reads a whole store unasked. Most switches have an entry that weighs them. These have only this one. No other default was tried for any, and their gains were not measured.

| switch | on by default, it would |
| --- | --- |
| `--apply` of `resolve`, `undo` and `expiry set`, and an erasure's `apply` | let one mistyped prefix, author or time discard good values at every depot |
| `put --add`, `file put --add` | make a conflict of every correction |
| `delete --with-files` | take a photo that is evidence along with its record |
| `--pin-files` | send every file's bytes to every site, which keepers exist to avoid |
| `file backup --verify` | read the whole backup at each run |
| `role set --admin` | give every role everything |
| `--cors-origin` | let any page that has a token call a member |
| `--insecure-http` | send tokens and records in the clear |
| the Go client's `SystemRoots` | let any public authority vouch for a member |
| the Go client's `NoRetry` | leave a write in doubt whenever one answer is lost |
