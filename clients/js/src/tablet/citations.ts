// A parent's signed heads. A write carries them, in case the parent is resumed and uses again the dots that it names.
import { Reader } from "./codec.js";
import type { Head } from "./database.js";
import type { Write } from "./effect.js";
import type { Dot } from "./record.js";

const citationsMax = 16;
const positionDigestBytes = 8;

export interface Citation {
  origin: string;
  /** The origin's last stable counter. */
  common: number;
  proof: Uint8Array;
  /** The sequence of the install that ended the view which had it. */
  until?: number;
}

/** Replaces the present view's citations with those of a commit's position. */
export function takeCitations(head: Head, position: Uint8Array): void {
  const zero = position.indexOf(0, positionDigestBytes);
  const r = new Reader(position.subarray(zero + 1));
  const given = zero < 0 ? [] : r.list(() => ({ origin: r.u64(), common: r.uint(), proof: r.bytes().slice() }));
  head.cited = [...(head.cited ?? []).filter(({ until }) => until !== undefined), ...given];
}

/** Follows the change of sequence at an install. The page may still hold contexts of the view that has ended. */
export function keepCitations(head: Head): void {
  head.cited = head.cited?.map((citation) => ({ until: head.sequence, ...citation })).slice(-citationsMax);
}

/** Gives a write the citations that put its names in doubt, of each view since the sequence of its context. */
export function cite(write: Write, head: Head, issued: number): void {
  const ranges = [...(write.ancestry?.known ?? []), ...(write.ancestry?.hearsay ?? [])];
  const names: Dot[] = [
    ...write.replaces,
    ...[...write.offsets, ...write.thins].map(({ dot }) => dot),
    ...ranges.map(({ origin, through }) => ({ origin, counter: through })),
  ];
  const cited = (head.cited ?? []).filter(
    ({ origin, common, until = Infinity }) =>
      issued < until && names.some((name) => name.origin === origin && name.counter > common),
  );
  if (cited.length > 0) write.cited = cited.slice(0, citationsMax);
}
