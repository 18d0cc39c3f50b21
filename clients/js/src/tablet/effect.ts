// What an operation does to a record: the same while it is pending here as when its home makes it.
import { joined, noAncestry, only, through } from "./ancestry.js";
import type { Citation } from "./citations.js";
import { byteLength } from "./codec.js";
import { type Field, isPart, type Part, parsePatch, partsOf, Scope } from "./fields.js";
import {
  type Ancestry,
  apply,
  type Byline,
  type Change,
  type Count,
  Counts,
  type Dot,
  isDoc,
  nameOf,
  nothing,
  originalOf,
  type Stored,
  spell,
  type Version,
  within,
} from "./record.js";

/** A put, a patch or a delete whose context has been resolved. */
export interface Write {
  key: string;
  /** Undefined for a delete. */
  value?: string | Uint8Array;
  /** The names of the versions that its context had seen. */
  replaces: Dot[];
  /** The counts that its context had seen, and its stream's sums of the fields that it increments. */
  offsets: Count[];
  /** The extremes and markers that it makes needless: by each version's name, a bitmap of the other parts. */
  thins: { dot: Dot; stay: bigint }[];
  /** Its context's. */
  ancestry?: Ancestry;
  cited?: Citation[];
}

/** Who wrote an operation, and its name. */
export interface Signature extends Byline {
  label: Dot;
}

/** One acknowledged call: writes to distinct keys, which are made together. */
export interface Operation extends Signature {
  /** The labels of the outbox's latest earlier operations on its keys, in other streams. */
  after: Dot[];
  writes: Write[];
  /** Its digest, in hexadecimal, if it has an idempotency key. */
  retry?: string;
}

/** Returns what a home reckons that a write's sums and offsets take. Those spell out their whole paths. */
export function countedBytes({ value, offsets }: Write): number {
  const countBytes = 22;
  const sums = typeof value === "string" ? parsePatch(value).filter(({ kind }) => kind === "$inc") : [];
  const paths = [...sums.map(({ path }) => path), ...new Set(offsets.map(({ path }) => path))];
  return paths.reduce((bytes, path) => bytes + byteLength(path), countBytes * (sums.length + offsets.length));
}

/** Returns those of some counts that a patch's increments add to, given its label. */
export function continuedBy(fields: Field[], counts: Count[], label: Dot): Count[] {
  const earlier = new Counts(counts.filter(({ dot }) => dot.origin === label.origin && dot.counter < label.counter));
  return fields
    .flatMap(({ kind, path }) => (kind === "$inc" && earlier.find(path, label.origin)) || [])
    .map(({ path, dot, amount }) => ({ path, dot, amount }));
}

/** Returns a record with a pending write laid over it. The write's version has its label as its dot. */
export function layOver(record: Stored, write: Write, { label, time, author, edge }: Signature): Stored {
  const { key, value, ancestry = noAncestry } = write;
  const seen = new Set(write.replaces.map(spell));
  const names = (name: Dot) => seen.has(spell(name)) || within(ancestry.known, name);
  const sees = (version: Version) => names(nameOf(version)) || names(originalOf(nameOf(version)));
  const change: Change = { ...nothing, key, whole: false, cuts: [] };
  const ownVersion = (): Version[] => {
    const taken = new Set(change.cuts.map(({ dot }) => dot));
    const unseen = record.versions.filter((version) => !sees(version));
    const others = unseen.flatMap((version) => [only(nameOf(version)), ...(version.ancestry?.hearsay ?? [])]);
    const direct = through(record.versions.filter(({ dot }) => taken.has(dot)).map(nameOf), others);
    const hearsay = joined([...direct, ...ancestry.hearsay, ...ancestry.known]);
    if (value === undefined) return [];
    return [{ dot: label, label, time, author, edge, value, ancestry: { known: [], hearsay } }];
  };
  if (!isDoc(key)) {
    change.cuts = record.versions.filter(sees).map(({ dot }) => ({ dot, stay: 0n }));
    return apply(record, { ...change, versions: ownVersion() });
  }

  const fields = parsePatch((value as string | undefined) ?? "null");
  const scope = new Scope(fields);
  const thins = new Map(write.thins.map(({ dot, stay }) => [spell(dot), stay.toString(2)]));
  for (const version of record.versions) {
    const name = spell(nameOf(version));
    const [replaced, spared] = [sees(version), thins.get(name)];
    if (!replaced && spared === undefined) continue;
    const stay = cut(
      partsOf(version, record.bans),
      (part, i) => (replaced && scope.covers(part.path)) || (spared !== undefined && spared.at(-1 - i) !== "1"),
    );
    if (stay !== undefined) change.cuts.push({ dot: version.dot, stay });
  }

  const held = new Counts(record.sums);
  const continued = continuedBy(fields, write.offsets, label);
  const sums = new Counts(record.sums, continued);
  change.sums = fields
    .filter(({ kind }) => kind === "$inc")
    .map(({ path, text }) => {
      const amount = (sums.find(path, label.origin)?.amount ?? 0n) + BigInt(text);
      return { path, dot: label, amount, time, author, edge };
    });
  // A label names the same amount for good. If the record has lost a whole sum, an offset keeps the lost increments out.
  const lost = continued.filter(({ path }) => !held.find(path, label.origin));
  change.offsets = [...write.offsets.filter(({ path }) => scope.covers(path)), ...lost];
  if (fields.some(isPart)) change.versions = ownVersion();
  return apply(record, change);
}

/** Returns a bitmap of the parts that are not chosen: 0 if none of those is live, and undefined if no live part goes. */
function cut(parts: Part[], choose: (part: Part, i: number) => boolean): bigint | undefined {
  const chosen = parts.map(choose);
  if (parts.every((part, i) => part.dead || chosen[i])) return 0n;
  if (parts.every((part, i) => part.dead || !chosen[i])) return undefined;
  return staying(chosen);
}

/** Returns a bitmap of the parts that are not chosen. */
export function staying(chosen: boolean[]): bigint {
  return BigInt(chosen.reduceRight((bits, goes) => bits + (goes ? "0" : "1"), "0b"));
}
