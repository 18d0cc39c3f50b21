// Taking a key or a prefix off every member's disk.
import type { ReadOptions } from "./client.js";
import { understood } from "./options.js";
import { ResolveCalls } from "./resolve.js";
import type { Transport } from "./transport.js";
import { wellFormed } from "./values.js";
import { encode } from "./wire.js";

/** One key, or else a prefix that is not empty. It takes in values, documents, seals and files. */
export interface EraseScope extends ReadOptions {
  key?: string;
  prefix?: string;
}

export interface EraseOptions extends EraseScope {
  /**
   * Erases. It is off, so that the records are only counted, since nothing undoes an erasure. Turn it on once the
   * count looks right. See journal/switches.md.
   */
  apply?: boolean;
  /** Is needed to erase a prefix. If that has more live records, the code is `conflict`, and nothing is erased. */
  atMost?: number;
}

/** What an erasure has deleted, or would. */
export interface Erased {
  applied: boolean;
  records: number;
  /** Up to 20 of them. */
  keys: string[];
  /** The members that may have earlier edits. Erase again when they are back. */
  unheard: string[];
}

/** A member or an edge. */
export interface ErasureSite {
  name: string;
  edge: boolean;
  state: "clear" | "holds" | "may_hold";
  /** One is `sure` if the bytes have been seen there, and `passing` if it should end with no help. */
  findings: { place: string; detail: string; sure: boolean; passing: boolean }[];
}

/** Where the erased bytes may still be. */
export interface Erasure {
  key?: string;
  prefix?: string;
  author: string;
  time: string;
  /** Every site is clear. */
  done: boolean;
  /** Some finding should end with no help, so it is worth asking again. */
  passing: boolean;
  sites: ErasureSite[];
  /** Up to 20 keys that are live, by edits that the erasure had not seen. */
  later: string[];
  not_covered: string[];
}

const path = "/v1/erasures";
/** How long a member may take to ask all the others, and to delete. */
const heldMs = 120_000;

/** A part of {@link Client}. Both calls need the admin right. */
export class EraseCalls extends ResolveCalls {
  readonly #transport: Transport;

  constructor(transport: Transport) {
    super(transport);
    this.#transport = transport;
  }

  /** Deletes a key or a prefix for good, and has every member take it off its disk. If it fails midway, call it again. */
  async erase(options: EraseOptions): Promise<Erased> {
    const { apply, atMost, signal } = understood("erase", options);
    const limit = atMost === undefined ? {} : { at_most: atMost };
    const body = encode({ ...scopeOf(options), ...limit, apply: apply ?? false });
    return (await this.#transport.call({ method: "POST", path, body, signal, harmless: !apply, heldMs })).data;
  }

  /** Asks every member about the last erasure of just that key or prefix. */
  async erasure(scope: EraseScope): Promise<Erasure> {
    const { signal } = understood("erasure", scope);
    const named = `${path}?${new URLSearchParams(scopeOf(scope))}`;
    return (await this.#transport.call({ method: "GET", path: named, signal, heldMs })).data;
  }
}

function scopeOf({ key, prefix }: EraseScope): Record<string, string> {
  return {
    ...(key === undefined ? {} : { key: wellFormed(key, "the key", "bad_key") }),
    ...(prefix === undefined ? {} : { prefix: wellFormed(prefix, "the prefix", "bad_key") }),
  };
}
