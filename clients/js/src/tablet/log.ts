// The table "log" has the keys that changed at each recent sequence number, so that a watch in any tab misses none.
import { result, type Transaction } from "./database.js";

/** A watch that is further behind than this gets a reset. */
const entriesKept = 1024;
const trimEvery = 256;
const entriesAtOnce = 64;

/** Any key may have changed at an install. */
type Entry = string[] | "all";

export function noteChange(tx: Transaction, keys: Entry): void {
  const sequence = ++tx.head.sequence;
  tx.table("log").put(keys, sequence);
  if (sequence % trimEvery === 0) tx.table("log").delete(IDBKeyRange.upperBound(sequence - entriesKept));
}

/** Returns the keys of the next few changes after a sequence number, or undefined if the log cannot tell. */
export async function changesAfter(
  tx: Transaction,
  sequence: number,
): Promise<{ keys: string[]; through: number } | undefined> {
  const through = Math.min(sequence + entriesAtOnce, tx.head.sequence);
  if (through <= sequence) return through === sequence ? { keys: [], through } : undefined;
  const entries = await result<Entry[]>(tx.table("log").getAll(IDBKeyRange.bound(sequence + 1, through)));
  if (entries.length < through - sequence || entries.includes("all")) return undefined;
  return { keys: [...new Set(entries.flat())], through };
}
