// A record as an edge holds it, and what a change does to one. internal/edge/wire is the same in Go.
import { compareText } from "./codec.js";

/** Begins the key of a document's record. */
export const docPrefix = "\x01";

export function isDoc(key: string): boolean {
  return key.startsWith(docPrefix);
}

/** Returns a record's key as a client spells it. */
export function clientKey(key: string): string {
  return isDoc(key) ? key.slice(1) : key;
}

/** A dot or a label. An origin or a stream is sixteen hexadecimal digits, so it sorts as its number does. */
export interface Dot {
  origin: string;
  counter: number;
}

/** The highest counter of each origin. */
export type Clock = Map<string, number>;

/** The names of one origin or stream with after < counter ≤ through. */
export interface Range {
  origin: string;
  after: number;
  through: number;
}

/** The ancestors of one version, or of all that a context has seen. */
export interface Ancestry {
  /** Those of versions that have been made. A write replaces them as it does the versions that it has seen. */
  known: Range[];
  /** Those of pending writes, which the view may lack. They only go on to a write's own list. */
  hearsay: Range[];
}

export interface Byline {
  time: number;
  author: string;
  /** The edge at which it was written, if any. */
  edge?: string;
  /** When that edge saved it, once a member has made it and so given it another time. */
  savedAt?: number;
}

export interface Version extends Byline {
  dot: Dot;
  label?: Dot;
  /** Its home may have made the same write before, and lost that. */
  remade?: boolean;
  ancestry?: Ancestry;
  /** A bitmap of the parts that stay. All do if it is undefined. */
  stay?: bigint;
  /** A document's patch is text, and a plain value is bytes. */
  value: string | Uint8Array;
}

/** A running sum of one origin's increments of a field, or the offset that a write left of one. */
export interface Count {
  path: string;
  dot: Dot;
  amount: bigint;
}

export type Sum = Count & Byline;

/** Takes the parts at a path from the versions that it chooses, whenever those come. */
export interface Ban {
  path: string;
  inside: boolean;
  ranges: Range[];
  deadlines: { origin: string; time: number }[];
  /** Each chooses the remade versions of its stream, up to its label. */
  firsts: { label: Dot; dot: Dot }[];
}

/** Versions are in the order of their dots, and counts in that of their paths and then origins. */
export interface Stored {
  versions: Version[];
  sums: Sum[];
  offsets: Count[];
  bans: Ban[];
}

/** Its versions, counts and bans are added to the record's. */
export interface Change extends Stored {
  key: string;
  /** The record is emptied first. */
  whole: boolean;
  /** A removal is a cut that leaves nothing. */
  cuts: { dot: Dot; stay: bigint }[];
  vouchers?: Voucher[];
}

/** A member's signed word that a stream's operations have been made up to a label. */
export interface Voucher extends Dot {
  mac: string;
}

export const nothing: Stored = { versions: [], sums: [], offsets: [], bans: [] };

export function isEmpty(record: Stored): boolean {
  return record.versions.length + record.sums.length + record.offsets.length + record.bans.length === 0;
}

export function compareDots(a: Dot, b: Dot): number {
  return compareText(a.origin, b.origin) || a.counter - b.counter;
}

/** Reports whether two names begin with one tag, as all of an edge's labels do. */
export function sameEdge(a: Dot, b: Dot): boolean {
  return a.origin.startsWith(b.origin.slice(0, 6));
}

export function within(ranges: Range[], { origin, counter }: Dot): boolean {
  return ranges.some((range) => range.origin === origin && range.after < counter && counter <= range.through);
}

/** Spells a dot as the API does. */
export function spell(dot: Dot): string {
  return `${dot.origin.replace(/^0+/, "")}-${dot.counter}`;
}

/** Returns what an edge calls a version, which stays the same when a pending write is made. */
export function nameOf(version: Version): Dot {
  return version.label ?? version.dot;
}

/** Reports whether two records show the same, as one does before and after its pending writes are made. */
export function lookAlike(a: Stored, b: Stored): boolean {
  const facts = ({ versions, sums, offsets }: Stored) =>
    JSON.stringify([
      versions.map((version) => `${spell(nameOf(version))} ${version.stay}`).sort(),
      [sums, offsets].map((counts) => counts.map(({ path, dot }) => [path, spell(dot)])),
    ]);
  return a.bans.length + b.bans.length === 0 && facts(a) === facts(b);
}

/** Returns the lost dot of a salvage's copy, whose label has bit 62 set, and any other name as it is. */
export function originalOf(name: Dot): Dot {
  const { origin, counter } = name;
  if (origin < "4" || origin >= "8") return name;
  // If the lost origin's two highest bits were not 00, they are in the counter, and bit 61 is flipped.
  const moved = Math.floor(counter / 2 ** 50);
  const first = (Number(origin[0]) - 4) ^ (moved === 0 ? 0 : moved * 4 + 2);
  return { origin: first.toString(16) + origin.slice(1), counter: counter % 2 ** 50 };
}

export function raise(clock: Clock, { origin, counter }: Dot): void {
  if (counter > (clock.get(origin) ?? 0)) clock.set(origin, counter);
}

/** The latest of some counts for each path and origin. */
export class Counts<T extends Count = Count> {
  readonly #latest = new Map<string, T>();

  constructor(...lists: T[][]) {
    for (const count of lists.flat()) if (!this.covers(count)) this.#latest.set(count.dot.origin + count.path, count);
  }

  find(path: string, origin: string): T | undefined {
    return this.#latest.get(origin + path);
  }

  covers({ path, dot }: Count): boolean {
    return dot.counter <= (this.find(path, dot.origin)?.dot.counter ?? 0);
  }

  sorted(): T[] {
    return [...this.#latest.values()].sort((a, b) => compareText(a.path, b.path) || compareDots(a.dot, b.dot));
  }
}

function madeFirst(ban: Ban, { origin, counter }: Dot): boolean {
  return ban.firsts.some(({ label }) => label.origin === origin && counter <= label.counter);
}

/** A pending version, whose dot is its label, is chosen as its remaking would be. */
export function chooses(ban: Ban, { dot, label, remade, time }: Version): boolean {
  const mayBeRemade = remade === true || dot.origin === label?.origin;
  return (
    within(ban.ranges, dot) ||
    ban.deadlines.some((deadline) => deadline.origin === dot.origin && time <= deadline.time) ||
    (label !== undefined && (within(ban.ranges, label) || (mayBeRemade && madeFirst(ban, label))))
  );
}

/** Reports whether a ban makes another needless. */
function includes(ban: Ban, { path, inside, ranges, deadlines, firsts }: Ban): boolean {
  return (
    ban.path === path &&
    ban.inside === inside &&
    ranges.every((r) =>
      ban.ranges.some((s) => s.origin === r.origin && s.after <= r.after && r.through <= s.through),
    ) &&
    deadlines.every((d) => ban.deadlines.some(({ origin, time }) => origin === d.origin && d.time <= time)) &&
    firsts.every(({ label }) => madeFirst(ban, label))
  );
}

/** Returns the record after a change, and leaves both as they are. */
export function apply(record: Stored, change: Change): Stored {
  const before = change.whole ? nothing : record;
  const id = (dot: Dot) => dot.origin + dot.counter;
  const versions = new Map(before.versions.map((version) => [id(version.dot), version]));
  for (const { dot, stay } of change.cuts) {
    const version = versions.get(id(dot));
    if (version) versions.set(id(dot), { ...version, stay: (version.stay ?? stay) & stay });
  }
  for (const version of change.versions) if (!versions.has(id(version.dot))) versions.set(id(version.dot), version);
  const bans = [...before.bans.filter((old) => !change.bans.some((ban) => includes(ban, old))), ...change.bans];
  const whole = bans.filter((ban) => ban.path === "" && ban.inside);
  return {
    versions: [...versions.values()]
      .filter((version) => version.stay !== 0n && !whole.some((ban) => chooses(ban, version)))
      .sort((a, b) => compareDots(a.dot, b.dot)),
    sums: change.sums.length > 0 ? new Counts(before.sums, change.sums).sorted() : before.sums,
    offsets: change.offsets.length > 0 ? new Counts(before.offsets, change.offsets).sorted() : before.offsets,
    bans,
  };
}
