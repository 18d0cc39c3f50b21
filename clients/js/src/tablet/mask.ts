// An operation names only the versions that its client saw. If one was another edge's write and the members lose it, what that
// had replaced is back in the view until it is made again. A mask hides that meanwhile. internal/edge/mask.go is the same in Go.
// Masks are kept in the table "meta".
import type { Transaction } from "./database.js";
import {
  apply,
  type Clock,
  type Count,
  Counts,
  covers,
  type Dot,
  nameOf,
  nothing,
  type Stored,
  spell,
} from "./record.js";

/** What had gone from a record before one loss. */
export interface Mask {
  /** The operation that must be made before the mask is lifted. */
  until: Dot;
  /** The view had had the writes that `labels` covers, and the versions with these `names`. */
  labels: Clock;
  names: Set<string>;
  /** Those of them that the record still had, each with the parts that stayed if it was cut. */
  live: Map<string, bigint | undefined>;
  offsets: Count[];
}

export async function readMasks(tx: Transaction, key: string): Promise<Mask[]> {
  return (tx.head.lostAt !== undefined && (await tx.get<Mask[]>("meta", ["masks", key]))) || [];
}

export function writeMasks(tx: Transaction, key: string, masks: Mask[]): void {
  if (masks.length > 0) tx.table("meta").put(masks, ["masks", key]);
  else tx.table("meta").delete(["masks", key]);
}

/** Returns a record less what a mask hides, or the very same record if that is nothing. */
export function masked(record: Stored, mask: Mask): Stored {
  const cuts = record.versions.flatMap((version) => {
    const name = nameOf(version);
    const had = mask.names.has(spell(name)) || covers(mask.labels, name);
    const stay = had && !mask.live.has(spell(name)) ? 0n : mask.live.get(spell(name));
    const takes = stay !== undefined && (version.stay === undefined || (version.stay & stay) !== version.stay);
    return takes ? [{ dot: version.dot, stay }] : [];
  });
  const [sums, held] = [new Counts(record.sums), new Counts(record.offsets)];
  const offsets = mask.offsets.filter((count) => !held.covers(count) && sums.find(count.path, count.dot.origin));
  if (cuts.length + offsets.length === 0) return record;
  return apply(record, { ...nothing, key: "", whole: false, cuts, offsets });
}
