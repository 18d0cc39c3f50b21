# Hulk1: A second salvage overwrote the first one's list

2027-01-09. Fixed. Suspected by a model that read the command, and shown by another.

**How it showed.** Two salvages in one working folder left only the second's `salvaged.jsonl`. If the first one's folders had been deleted, its list was the only copy of those values (B19).

**Cause.** The list was saved as an export is, in place of any file of that name.

**Fix.** A file with other contents is first moved to `salvaged.jsonl.1`, or the next free number, and the command says so.

**Not chosen.** A refusal would stop the runbook's own steps, in which a dry run comes first. Appending would keep lines that a later run has entered.

**Test.** `give_up.txtar` in `cmd/depot`.

**Cost.** Old lists stay until the operator deletes them.
