# Test what the documents promise to operators

2027-01-04. In force.

These are the bugs that such tests found. Neighbouring releases [now replicate](upgrades.md), which the second item had decided against. None of these touched a value.

- **systemd would not have restarted a crashed member.** The unit leaves the service stopped on exit code 2, meant for a bad
  setting, and Go also exits with 2 on a panic or when out of memory. The unit now sets `GOTRACEBACK=crash`, so a crash ends
  by SIGABRT. Another code for bad settings would have changed what scripts rely on. The test runs the unit's command line and
  environment, but not systemd, so its sandbox is untested.
- **The peer protocol changed form several times under one name.** Old and new members connected, and then failed with
  nothing above `debug` in the log. It is now `depot/2`, and the caller raises `protocol_mismatch`. The one who is called does not:
  the version is compared before any certificate, so a stranger could fill its log. Speaking both versions would spare an upgrade
  its partition, but would keep the old encodings for ever, and a partition is what this system is built for.
- **The step of a removal that cannot be undone was not logged.** Only its end was, so a member could be left `leaving`,
  refusing its crews' writes, with no record of who had asked.
- **The test of huge frames could not fail.** It wrapped them in a zstd stream, as links once did, so all were refused as noise.
  With the limit on frames taken out it still passed. Its replacement (`ee93cf8`) then fails, at 3,100 MiB resident.
- An interrupted `depot restore` exited with 1, and an interrupted prompt of `depot resolve` with 4, in place of 130.
- **The runbook sent operators to look for words that `depot status` never printed,** such as `member_removed` before a disk may go. Only `--json` had the conditions' codes. Now each line ends with its code.
- **A 5xx gave the client the disk's own error,** with its paths. It now gives a fixed sentence. A failed read raises no condition, so the API logs the error, once in ten minutes at most.
