import type { JsonObject } from "./records.js";
import { holdsUnsafe } from "./wire.js";

/** A document as somebody signed it. No write changes or removes one. */
export interface Seal {
  dot: string;
  doc: JsonObject;
  member: string;
  author: string;
  time: string;
  /** False once the document has been deleted, or sealed again with other content. A scan leaves it out. */
  in_force?: boolean;
  /** The paths at which the document is not as it was signed. A scan leaves it out. */
  differs?: string[];
  /** It holds a number of 2^53 or more, which JavaScript may have rounded. */
  rounded: boolean;
}

/** All the seals of one key. */
export interface SealItem {
  key: string;
  seals: Seal[];
}

export function parseSeals(data: unknown): SealItem {
  const { key, seals } = data as SealItem;
  return { key, seals: seals.map((seal) => ({ ...seal, rounded: holdsUnsafe(seal.doc) })) };
}
