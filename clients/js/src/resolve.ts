// Settling many conflicts by one rule.
import type { ReadOptions } from "./client.js";
import { understood } from "./options.js";
import type { Json } from "./records.js";
import type { Transport } from "./transport.js";
import { pageMs, UndoCalls } from "./undo.js";
import { encode, holdsUnsafe } from "./wire.js";

export interface ResolveOptions extends ReadOptions {
  /** "" is every key. */
  prefix: string;
  /** The last two go by the sites' clocks. */
  prefer: `member:${string}` | `author:${string}` | "greatest" | "least" | "latest" | "earliest";
  /** Only documents' conflicts at or inside these paths, such as "/status". */
  fields?: string[];
  only?: "docs" | "values";
  /**
   * Makes the writes. It is off, for a dry run, since a rule discards values that a person should see first. Turn it
   * on once the dry run looks right. See journal/switches.md.
   */
  apply?: boolean;
  /** In records, of which 1,000 is the most. */
  pageSize?: number;
  /** The `next` of an earlier page. */
  after?: string;
}

/** One of a conflict's values: a field's JSON, or a plain value, which is in base64 unless it is text. */
export interface Side {
  value?: Json;
  value_base64?: string;
  member: string;
  author: string;
  /** When it was saved, at its edge if it has one. */
  time: string;
}

/** What a rule makes of one conflict. It has `kept` and `dropped`, or else says why it is `left`. */
export interface Decision {
  key: string;
  /** Absent for a plain value. */
  path?: string;
  kept?: Side;
  dropped?: Side[];
  left?: string;
}

/** Decisions by key, documents first. A page may be empty before the last. */
export interface ResolvePage {
  /** What is kept has been written. */
  applied: boolean;
  decisions: Decision[];
  next?: string;
  /** Some number here may not be exact. The replica writes the exact one. */
  rounded: boolean;
}

/** A part of {@link Client}. */
export class ResolveCalls extends UndoCalls {
  readonly #transport: Transport;

  constructor(transport: Transport) {
    super(transport);
    this.#transport = transport;
  }

  /**
   * Settles conflicts a page at a time, and leaves those that the rule does not decide. It writes only with `apply`,
   * and only as far as its pages are taken. A page whose answer is lost is asked for again, and lacks what was settled.
   */
  async *resolve(options: ResolveOptions): AsyncGenerator<ResolvePage> {
    const { prefix, prefer, fields, only, apply, pageSize, signal } = understood("resolve", options);
    let after = options.after;
    do {
      const given = Object.entries({ prefix, prefer, fields, only, apply, limit: pageSize, after });
      const body = encode(Object.fromEntries(given.filter(([, value]) => value !== undefined)));
      const call = { method: "POST", path: "/v1/resolve", body, signal, harmless: !apply, heldMs: pageMs };
      const page: ResolvePage = (await this.#transport.call(call)).data;
      after = page.next;
      yield { ...page, rounded: holdsUnsafe(page.decisions) };
    } while (after);
  }
}
