// The table "meta" keeps each stream's latest voucher for good. It proves that a member had made a write which this
// tablet was shown, so a save may replace that write even if the members have lost it.
import { fromHex, Reader } from "./codec.js";
import type { Transaction } from "./database.js";
import type { Change, Voucher } from "./record.js";

function readVoucher(tx: Transaction, stream: string): Promise<Voucher | undefined> {
  return tx.get("meta", ["voucher", stream]);
}

export async function keepVouchers(tx: Transaction, changes: Change[]): Promise<void> {
  const rising = changes.flatMap(({ vouchers = [] }) => vouchers).sort((a, b) => a.counter - b.counter);
  const latest = [...new Map(rising.map((voucher) => [voucher.origin, voucher])).values()];
  const held = await Promise.all(latest.map(({ origin }) => readVoucher(tx, origin)));
  for (const [i, voucher] of latest.entries()) {
    if (voucher.counter > (held[i]?.counter ?? 0)) tx.table("meta").put(voucher, ["voucher", voucher.origin]);
  }
}

/** Returns those that the tablet has for the `unshown` of a push's answer, or undefined if that asked for none. */
export async function vouchersFor(tx: Transaction, unshown?: string): Promise<Voucher[] | undefined> {
  if (!unshown) return undefined;
  const r = new Reader(fromHex(unshown));
  const labels = r.list(() => ({ origin: r.u64(), counter: r.uint() }));
  return (await Promise.all(labels.map(({ origin }) => readVoucher(tx, origin)))).flatMap((held) => held ?? []);
}
