# An edge deletes nothing that may be a last copy

2027-01-09. In force.

## The problem

An edge let a write go once it was stable, and an install removed whatever the parent lacked. Both destroyed last copies: [Promise3](bugs/bug-promise3-write-held-by-one-member.md), [Edge14](bugs/bug-edge14-lone-member-restored.md), [Lead4](bugs/bug-lead4-edge-deletes-last-copies.md) and [Lead23](bugs/bug-lead23-give-up-discards-only-copy.md).

## The design

- A parent calls a receipt stable only when another member, which is staying, has reported it.
- Every member may be restored from one backup. So edges keep sent operations as *spares*, for seven days, up to `--log-limit` and 1,000 streams, and not when the disk is nearly full. A spare is an ordinary operation that the status does not count, so a restore makes it pending again by the usual path.
- Spares are in no pull's request, listing or rebuilt overlay. After a give-up they count as made, though their receipts' origins may have left every clock.
- A tablet keeps up to 16 MiB of them outside its outbox, since every transaction reads the outbox's streams. It sets aside the saves whose keys a hello lists as given up.
- An install that tells of a loss first keeps what it removes as *orphans*, for the export.

## What was rejected

- **Never releasing under a lone member.** The outbox would grow for ever.
- **Writing orphans again automatically.** A lost delete may have followed, and the record would come back.
- **Keeping only versions from the view.** Deletes and increments leave none, which is why spares are operations.
