// The answer to a pull, as internal/edge/wire/README.md has it.
import { fromUtf8, Reader, Truncated, Writer } from "./codec.js";
import { type Ban, type Change, type Count, type Dot, isDoc, type Range, type Sum, type Version } from "./record.js";

export interface Hello {
  parent: number;
  edge: string;
  stream_tag: number;
  /** Those of the other edges whose receipts the pull has. */
  former_tags?: number[];
  disk: number;
  members: Record<number, string>;
  /** The parent takes no edits, as when its disk is full. */
  stalled?: boolean;
  /** The cluster keeps when each save was made, so a push may say. */
  saved_at?: boolean;
  /** The ranges of keys that the cluster has given up since the pull's clock, in hexadecimal. */
  given_up?: [from: string, to: string][];
}

/** The label of the last operation made, with the dot of the edit that says so. */
export type Receipt = Dot & { dot: Dot };

export interface Commit {
  kind: "commit";
  install: boolean;
  lost: boolean;
  /** A stream with no receipt may have lost only that: each earlier one whose dot the clock covers holds, and is stable. */
  givenUp: boolean;
  position: Uint8Array;
  clock: Dot[];
  receipts: Receipt[];
  lagMs: number;
}

export type Frame =
  | { kind: "hello"; hello: Hello }
  | { kind: "changes"; changes: Change[] }
  | { kind: "stale"; bitmap: Uint8Array }
  | { kind: "skipped"; sketch: BigUint64Array }
  | Commit
  | { kind: "stable"; labels: Dot[] };

const frameBytesMax = 64 << 20;
const originsMax = 1 << 16;

const kinds = { hello: 1, changes: 2, stale: 3, commit: 4, stable: 5, skipped: 6 };
const commitFlags = { install: 1, lost: 2, givenUp: 8 };
const changeFlags = { whole: 1, adds: 2, removes: 4, cuts: 8, counts: 16, bans: 32, vouchers: 64, savedAt: 128 };
const versionFlags = { label: 1, cut: 2, remade: 4, ancestors: 8, savedAt: 16 };

/** Decodes one answer. Origins, keys and times refer to earlier ones in it. */
export class FrameDecoder {
  #unread = new Writer();
  /** How long #unread must be to hold its first frame, so that a long frame is copied only once. */
  #needed = 0;
  readonly #origins: string[] = [];
  #key: Uint8Array = new Uint8Array();
  #time = 0;

  get betweenFrames(): boolean {
    return this.#unread.length === 0;
  }

  /** Takes the next inflated bytes, and returns the frames that they complete. */
  take(chunk: Uint8Array): Frame[] {
    const frames: Frame[] = [];
    if (this.#unread.raw(chunk).length < this.#needed) return frames;
    const r = new Reader(this.#unread.written());
    for (;;) {
      const start = r.at;
      const header = readHeader(r);
      if (!header || header.size > r.left) {
        this.#needed = r.at - start + (header?.size ?? 0);
        this.#unread = new Writer().raw(r.buffer.subarray(start));
        return frames;
      }
      frames.push(this.#frame(header.kind, new Reader(r.raw(header.size))));
    }
  }

  #frame(kind: number, r: Reader): Frame {
    switch (kind) {
      case kinds.hello:
        return { kind: "hello", hello: JSON.parse(fromUtf8(r.buffer)) };
      case kinds.changes: {
        const changes = [];
        while (r.left > 0) changes.push(this.#change(r));
        return { kind: "changes", changes };
      }
      case kinds.stale:
        return { kind: "stale", bitmap: r.buffer };
      case kinds.commit: {
        const flags = r.uint();
        return {
          kind: "commit",
          install: Boolean(flags & commitFlags.install),
          lost: Boolean(flags & commitFlags.lost),
          givenUp: Boolean(flags & commitFlags.givenUp),
          position: r.bytes().slice(),
          clock: this.#dots(r),
          receipts: r.list(() => ({ ...this.#dot(r), dot: this.#dot(r) })),
          lagMs: r.uint(),
        };
      }
      case kinds.skipped: {
        this.#dots(r); // the clock for a second guess, which a tablet never makes
        const sketch = BigUint64Array.from(r.list(() => BigInt(`0x${r.u64()}`)));
        if (sketch.length === 0 || sketch.length % 3 !== 0) throw new Error(`a sketch has ${sketch.length} cells`);
        return { kind: "skipped", sketch };
      }
      case kinds.stable:
        return { kind: "stable", labels: this.#dots(r) };
    }
    throw new Error(`a frame is of the unknown kind ${kind}`);
  }

  #change(r: Reader): Change {
    const flags = r.uint();
    const listIf = <T>(flag: number, read: () => T) => (flags & flag ? r.list(read) : []);
    this.#key = new Writer().raw(this.#key.slice(0, r.uint())).raw(r.bytes()).written();
    const key = fromUtf8(this.#key);
    const change: Change = {
      key,
      whole: Boolean(flags & changeFlags.whole),
      versions: listIf(changeFlags.adds, () => this.#version(r, key)),
      cuts: [
        ...listIf(changeFlags.removes, () => ({ dot: this.#dot(r), stay: 0n })),
        ...listIf(changeFlags.cuts, () => ({ dot: this.#dot(r), stay: readCut(r) })),
      ].flatMap(({ dot, stay }) => (stay === undefined ? [] : [{ dot, stay }])),
      sums: listIf(changeFlags.counts, () => this.#sum(r)),
      offsets: listIf(changeFlags.counts, () => this.#count(r)),
      bans: listIf(changeFlags.bans, () => this.#ban(r)),
      vouchers: listIf(changeFlags.vouchers, () => ({ ...this.#dot(r), mac: r.u64() })),
    };
    for (const sum of flags & changeFlags.savedAt ? change.sums : []) sum.savedAt = sum.time - Number(r.int());
    return change;
  }

  #version(r: Reader, key: string): Version {
    const flags = r.uint();
    const version: Version = { dot: this.#dot(r), time: this.#stamp(r), author: r.text(), value: "" };
    if (flags & versionFlags.label) [version.label, version.edge] = [this.#dot(r), r.text()];
    if (flags & versionFlags.remade) version.remade = true;
    if (flags & versionFlags.cut) version.stay = readCut(r);
    if (flags & versionFlags.ancestors) version.ancestry = { known: this.#ranges(r), hearsay: [] };
    if (flags & versionFlags.savedAt) version.savedAt = version.time - Number(r.int());
    version.value = isDoc(key) ? r.text() : r.bytes().slice();
    return version;
  }

  #count(r: Reader): Count {
    return { path: r.text(), dot: this.#dot(r), amount: r.int() + (r.int() << 64n) };
  }

  #sum(r: Reader): Sum {
    return { ...this.#count(r), time: this.#stamp(r), author: r.text(), edge: r.text() };
  }

  #ban(r: Reader): Ban {
    return {
      path: r.text(),
      inside: r.uint() === 1,
      ranges: this.#ranges(r),
      deadlines: r.list(() => ({ origin: this.#origin(r), time: r.uint() })),
      firsts: r.list(() => ({ label: this.#dot(r), dot: this.#dot(r) })),
    };
  }

  #ranges(r: Reader): Range[] {
    return r.list(() => ({ origin: this.#origin(r), after: r.uint(), through: r.uint() }));
  }

  #origin(r: Reader): string {
    const entry = r.uint();
    if (entry > this.#origins.length) throw new Error("a frame names an origin that has not been sent");
    if (entry > 0) return this.#origins[entry - 1];
    const origin = r.u64();
    if (this.#origins.length < originsMax) this.#origins.push(origin);
    return origin;
  }

  #dot(r: Reader): Dot {
    return { origin: this.#origin(r), counter: r.uint() };
  }

  #dots(r: Reader): Dot[] {
    return r.list(() => this.#dot(r));
  }

  #stamp(r: Reader): number {
    this.#time += Number(r.int());
    return this.#time;
  }
}

/** Returns undefined if the header has yet to come whole. */
function readHeader(r: Reader): { kind: number; size: number } | undefined {
  try {
    const header = { kind: r.uint(), size: r.uint() };
    if (header.size > frameBytesMax) throw new Error(`a frame has ${header.size} bytes`);
    return header;
  } catch (error) {
    if (error instanceof Truncated) return undefined;
    throw error;
  }
}

function readCut(r: Reader): bigint | undefined {
  const bytes = r.bytes();
  return bytes.length === 0 ? undefined : bytes.reduceRight((stay, byte) => (stay << 8n) | BigInt(byte), 0n);
}
