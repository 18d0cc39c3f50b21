// Reads a record as a document. internal/document is the same in Go.
import { byteLength, compareText } from "./codec.js";
import { beats, competes, isExtreme, type Part, parentOf, partsOf } from "./fields.js";
import { canonical, integer, sameType } from "./order.js";
import { type Byline, Counts, compareDots, type Dot, type Stored, type Sum, type Version } from "./record.js";

/** The write that a value is put down to. */
export type Source = Byline & { dot: Dot };

export interface Value {
  text: string;
  from: Source;
  /** Increments have gone into it. */
  counted?: boolean;
}

/** All that a record has at one path. */
export class Node {
  /** Only the live ones. */
  readonly parts: Part[] = [];
  readonly children: Node[] = [];
  counter?: { total: bigint; latest: Sum };
  /** What the parts and the counter come to. They differ from each other. */
  values: Value[] = [];
  /** The newest write that shows the field to be an object, if any does. */
  object?: Source;

  constructor(readonly path: string) {}

  get conflicted(): boolean {
    return this.values.length + (this.object ? 1 : 0) > 1;
  }

  /** Works out the values here and inside, and returns the newest write among them. */
  settle(): Source | undefined {
    this.children.sort((a, b) => compareText(a.path, b.path));
    for (const child of this.children) this.object = newer(this.object, child.settle());
    let newest: Source | undefined;
    for (const part of this.parts) {
      if (part.kind === "marker") this.object = newer(this.object, part.of);
      else newest = newer(newest, part.of);
    }
    this.values = distinct(this.#plainValues());
    if (this.parts.some(isExtreme)) this.values = distinct(applyExtremes(this.values, this.parts.filter(isExtreme)));
    return newer(newer(newest, this.counter?.latest), this.object);
  }

  /** Returns an object of the fields inside that are not in conflict. */
  json(): string {
    const members = this.children
      .filter((child) => !child.conflicted)
      .map((child) => {
        const name = child.path
          .slice(this.path.length + 1)
          .replaceAll("~1", "/")
          .replaceAll("~0", "~");
        return `${JSON.stringify(name)}:${child.object ? child.json() : child.values[0].text}`;
      });
    return `{${members}}`;
  }

  /** Returns the fields with several values, an object's before those inside it. */
  conflicts(): { path: string; values: Value[] }[] {
    const inside = this.children.flatMap((child) => child.conflicts());
    if (!this.conflicted) return inside;
    const values = this.object ? [...this.values, { text: this.json(), from: this.object }] : this.values;
    return [{ path: this.path, values }, ...inside];
  }

  /** A counter's total is added to each integer, and is a value by itself if there is none. */
  #plainValues(): Value[] {
    const { counter } = this;
    const values = this.parts
      .filter((part) => part.kind === "value")
      .map(({ text, of }): Value => {
        const base = counter && integer(text);
        return counter && base !== undefined
          ? { text: String(base + counter.total), from: of, counted: true }
          : { text, from: of };
      });
    if (!counter || values.some((value) => value.counted)) return values;
    return [...values, { text: String(counter.total), from: counter.latest, counted: true }];
  }
}

export class Merged {
  readonly root = new Node("");
  /** Every field that is present, by its path. The root is none. */
  readonly nodes = new Map<string, Node>();
  /** Each version's, live or dead, in the order of their numbers. */
  readonly parts = new Map<Version, Part[]>();

  constructor(record: Stored) {
    for (const version of record.versions) {
      const parts = partsOf(version, record.bans);
      this.parts.set(version, parts);
      for (const part of parts) if (!part.dead) this.#node(part.path).parts.push(part);
    }
    const offsets = new Counts(record.offsets);
    for (const sum of record.sums) {
      if (!offsets.covers(sum)) this.#count(sum, offsets.find(sum.path, sum.dot.origin)?.amount ?? 0n);
    }
    this.root.settle();
  }

  get exists(): boolean {
    return this.root.object !== undefined;
  }

  /** Returns what the limits of a document count. */
  size(): { fields: number; bytes: number } {
    let bytes = 0;
    for (const { path, values } of this.nodes.values()) {
      bytes += values.reduce((sum, { text }) => sum + byteLength(text), byteLength(path.slice(parentOf(path).length)));
    }
    return { fields: this.nodes.size, bytes };
  }

  #count(sum: Sum, offset: bigint): void {
    const node = this.#node(sum.path);
    const { total, latest } = node.counter ?? { total: 0n, latest: sum };
    const later = isFold(latest) || (!isFold(sum) && sum.time >= latest.time);
    node.counter = { total: total + sum.amount - offset, latest: later ? sum : latest };
  }

  #node(path: string): Node {
    let node = path === "" ? this.root : this.nodes.get(path);
    if (!node) {
      node = new Node(path);
      this.nodes.set(path, node);
      this.#node(parentOf(path)).children.push(node);
    }
    return node;
  }
}

/** A sum that release 1.0 folded is later than its increments, so it is a counter's latest only if there is no other. */
function isFold(sum: Sum): boolean {
  return sum.dot.origin.endsWith("f01df01df0");
}

/** Wall clocks choose only whose name is shown. */
function newer(a?: Source, b?: Source): Source | undefined {
  return !a || (b && (b.time - a.time || compareDots(b.dot, a.dot)) > 0) ? b : a;
}

/** Keeps the first of the values that are equal. */
function distinct(values: Value[]): Value[] {
  if (values.length < 2) return values;
  const known = new Set<string>();
  return values.filter(({ text }) => known.size < known.add(canonical(text)).size);
}

/**
 * The best extreme of each operator and type takes the place of the plain values that it beats.
 * One that has no plain value of its type to be compared with is a value by itself.
 */
function applyExtremes(values: Value[], extremes: Part[]): Value[] {
  const best: Part[] = [];
  for (const part of extremes) {
    const i = best.findIndex((rival) => competes(rival, part));
    if (i < 0) best.push(part);
    else if (beats(part, best[i].text)) best[i] = part;
  }
  const meets = (part: Part, value: Value) => !value.counted && sameType(part.text, value.text);
  const own = (part: Part): Value => ({ text: part.text, from: part.of });
  const compared = values.flatMap((value) => {
    const met = best.filter((part) => meets(part, value));
    return met.length === 0 ? [value] : met.map((part) => (beats(part, value.text) ? own(part) : value));
  });
  return [...compared, ...best.filter((part) => !values.some((value) => meets(part, value))).map(own)];
}
