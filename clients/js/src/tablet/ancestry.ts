// A version that an edge wrote lists its ancestors, and a write that has seen it replaces those too. So they stay hidden
// if the members lose the version, until it is made again. internal/causal/ancestry.go is the same in Go.
import type { Reader, Writer } from "./codec.js";
import {
  type Ancestry,
  type Change,
  compareDots,
  type Dot,
  nameOf,
  originalOf,
  type Range,
  type Stored,
  spell,
  type Version,
  within,
} from "./record.js";

const ancestorsMax = 64;
/** A stream has its highest bit set. */
const leastStream = "8000000000000000";

export const noAncestry: Ancestry = { known: [], hearsay: [] };

export function only({ origin, counter }: Dot): Range {
  return { origin, after: counter - 1, through: counter };
}

/**
 * Returns the ranges that stand for some names, each of which stops short of some others.
 * Origins and streams are delivered in order, but a salvage's copies are not.
 */
export function through(names: Dot[], others: Range[] = []): Range[] {
  return [...names].sort(compareDots).map((name) => {
    if (originalOf(name) !== name) return only(name);
    const below = others.filter(({ origin, after }) => origin === name.origin && after < name.counter);
    const highest = below.reduce((most, other) => Math.max(most, other.through), 0);
    return { ...only(name), after: Math.min(highest, name.counter - 1) };
  });
}

/** Joins ranges, the most recently replaced first, and keeps as many as there is room for, and the oldest. */
export function joined(ranges: Range[]): Range[] {
  const kept: Range[] = [];
  for (const r of ranges) {
    const s = kept.find((k) => k.origin === r.origin && k.after <= r.through && r.after <= k.through);
    if (s) [s.after, s.through] = [Math.min(s.after, r.after), Math.max(s.through, r.through)];
    else if (kept.length < ancestorsMax) kept.push({ ...r });
    else kept[ancestorsMax - 1] = { ...r };
  }
  return kept;
}

/** Returns what a reader learns from a record's versions. */
export function ancestryOf(versions: Version[]): Ancestry {
  const heirs = versions.filter(({ ancestry }) => ancestry).sort((a, b) => b.time - a.time);
  return {
    known: joined(heirs.flatMap(({ ancestry }) => ancestry?.known ?? [])),
    hearsay: joined(heirs.flatMap(({ ancestry }) => ancestry?.hearsay ?? [])),
  };
}

/**
 * Returns a change with the full ancestors of its members' versions. A parent lists only dots. This adds the name of
 * each version that the change takes from, and unless the parent has listed that as stable, its ancestors.
 * It keeps edges' writes even then, since those are sent again if every member is restored.
 */
export function inheriting(change: Change, record: Stored): Change {
  if (record.versions.length === 0) return change;
  const [taken, kept] = [change.cuts, change.versions].map((list) => new Set(list.map(({ dot }) => spell(dot))));
  const versions = change.versions.map((heir) => {
    const listed = heir.ancestry?.known ?? [];
    if (heir.label || taken.size + listed.length === 0) return heir;
    const replaced = record.versions.filter(
      ({ dot }) => taken.has(spell(dot)) || (change.whole && !kept.has(spell(dot)) && within(listed, dot)),
    );
    const older = replaced.flatMap(({ dot, ancestry = noAncestry }) =>
      ancestry.known.filter(({ origin }) => change.whole || !within(listed, dot) || origin >= leastStream),
    );
    const names = replaced.flatMap((version) => through([nameOf(version)]));
    // Release 2.0 stored labels that a number cannot hold, and no write may name one.
    const known = joined([...listed, ...names, ...older].filter((range) => Number.isSafeInteger(range.through)));
    return known.length > 0 ? { ...heir, ancestry: { known, hearsay: [] } } : heir;
  });
  return { ...change, versions };
}

/** Returns the names that are in both lists of ranges, less some. */
export function common(a: Range[], b: Range[], except: Range[]): Range[] {
  const sorted = [...except].sort((r, s) => r.after - s.after);
  return a.flatMap(({ origin, ...r }) =>
    b.flatMap((s) => {
      if (s.origin !== origin) return [];
      const [pieces, last]: [Range[], number] = [[], Math.min(r.through, s.through)];
      let after = Math.max(r.after, s.after);
      for (const gap of sorted.filter((gap) => gap.origin === origin)) {
        pieces.push({ origin, after, through: Math.min(gap.after, last) });
        after = Math.max(after, gap.through);
      }
      return [...pieces, { origin, after, through: last }].filter((piece) => piece.after < piece.through);
    }),
  );
}

export function hasAncestors({ known, hearsay }: Ancestry): boolean {
  return known.length + hearsay.length > 0;
}

export function writeAncestry(w: Writer, { known, hearsay }: Ancestry): void {
  for (const ranges of [known, hearsay]) w.list(ranges, (r) => w.u64(r.origin).uint(r.through).uint(r.after));
}

export function readAncestry(r: Reader): Ancestry {
  const ranges = () => r.list(() => ({ origin: r.u64(), through: r.uint(), after: r.uint() }));
  return { known: ranges(), hearsay: ranges() };
}
