// A tablet's contexts, which are good only at the store that gave them.
import { decodeBase64, encodeBase64 } from "../base64.js";
import { ancestryOf, hasAncestors, noAncestry, readAncestry, writeAncestry } from "./ancestry.js";
import { Reader, Writer } from "./codec.js";
import { type Ancestry, type Count, Counts, type Dot, nameOf, type Stored } from "./record.js";
import { refusal } from "./refusal.js";

export interface Context {
  /** The names of the versions that it has seen. */
  names: Dot[];
  ancestry: Ancestry;
  counts: Count[];
  /** Its own increments that went into one sum with others which it has not seen. */
  mixed: Count[];
  /** The paths of its own empty objects that stand for others which it has not seen. */
  standIns: string[];
}

/** A point in the history of a store. */
export interface Moment {
  /** Drawn when the store is created, so an evicted store's is never seen again. */
  store: string;
  /** How many times what the store shows has changed. */
  sequence: number;
}

export const blind: Context = { names: [], ancestry: noAncestry, counts: [], mixed: [], standIns: [] };

/** Returns what a reader of a record has seen. */
export function contextOf(record: Stored): Context {
  return {
    names: record.versions.map(nameOf),
    ancestry: ancestryOf(record.versions),
    counts: new Counts<Count>(record.sums, record.offsets).sorted(),
    mixed: [],
    standIns: [],
  };
}

/** Ties a context to its store and key, and shows damage. It is no secret: a page can write to the store anyway. */
function checksum(store: string, key: string, body: Uint8Array): Uint8Array {
  return new Writer().u64(store).bytes(key).raw(body).hash();
}

export function encodeContext(context: Context, key: string, at: Moment): string {
  const { names, ancestry, counts, mixed, standIns } = context;
  const w = new Writer().uint(at.sequence);
  const writeDot = ({ origin, counter }: Dot) => w.u64(origin).uint(counter);
  const writeCount = ({ path, dot, amount }: Count) => writeDot(dot).bytes(path).int(amount);
  w.list(names, writeDot).list(counts, writeCount).list(mixed, writeCount);
  w.list(standIns, (path) => w.bytes(path));
  if (hasAncestors(ancestry)) writeAncestry(w, ancestry);
  return encodeBase64(w.raw(checksum(at.store, key, w.written())).written());
}

/** Returns the sequence at which a context that has been checked was given. */
export function issuedAt(text: string): number {
  return new Reader(decodeBase64(text)).uint();
}

export function decodeContext(text: string, key: string, now: Moment): Context {
  const bad = () => refusal("bad_context", "the context is not one that this tablet gave for this key: read it again");
  if (!/^[A-Za-z0-9+/]+={0,2}$/.test(text) || text.length % 4 !== 0) throw bad();
  const bytes = decodeBase64(text);
  const r = new Reader(bytes.subarray(0, -8));
  if (String(checksum(now.store, key, r.buffer)) !== String(bytes.subarray(-8)) || r.uint() > now.sequence) throw bad();
  const readDot = () => ({ origin: r.u64(), counter: r.uint() });
  const readCount = () => ({ dot: readDot(), path: r.text(), amount: r.int() });
  const [names, counts, mixed] = [r.list(readDot), r.list(readCount), r.list(readCount)];
  const standIns = r.list(() => r.text());
  return { names, counts, mixed, standIns, ancestry: r.left > 0 ? readAncestry(r) : noAncestry };
}
