// An operation names only the versions that its client saw. If one was another edge's write and the members lose it, what that
// had replaced is back in the view until it is made again. A mask hides that meanwhile. internal/edge/mask.go is the same in Go.
// Masks are kept in the table "meta".
import type { Transaction } from "./database.js";
import type { Write } from "./effect.js";
import { type Clock, type Count, Counts, covers, type Dot, nameOf, type Stored, spell } from "./record.js";

/** What had gone from a record before one loss. */
export interface Mask {
  /** The operation that replaces all that too, as the tablet shows it, until it is made. */
  until: Dot;
  /** The view had had the writes that `labels` covers, and the versions with these `names`. */
  labels: Clock;
  names: Set<string>;
  /** Those of them that the record still had. */
  live: Set<string>;
  offsets: Count[];
}

export async function readMasks(tx: Transaction, key: string): Promise<Mask[]> {
  return (tx.head.lostAt !== undefined && (await tx.get<Mask[]>("meta", ["masks", key]))) || [];
}

export function writeMasks(tx: Transaction, key: string, masks: Mask[]): void {
  if (masks.length > 0) tx.table("meta").put(masks, ["masks", key]);
  else tx.table("meta").delete(["masks", key]);
}

function goneIn(record: Stored, mask: Mask): Dot[] {
  const had = (name: Dot) => mask.names.has(spell(name)) || covers(mask.labels, name);
  return record.versions.map(nameOf).filter((name) => had(name) && !mask.live.has(spell(name)));
}

/** Returns a write that also replaces what a mask hides of a record, within the write's own scope. */
export function widened(write: Write, record: Stored, mask: Mask): Write {
  const offsets = [...write.offsets, ...mask.offsets];
  return { ...write, replaces: [...write.replaces, ...goneIn(record, mask)], offsets };
}

/** Reports whether a record has anything that had gone before the mask's loss. */
export function revives(record: Stored, mask: Mask): boolean {
  const [sums, held] = [new Counts(record.sums), new Counts(record.offsets)];
  const revived = (count: Count) => !held.covers(count) && sums.find(count.path, count.dot.origin);
  return goneIn(record, mask).length > 0 || mask.offsets.some(revived);
}
