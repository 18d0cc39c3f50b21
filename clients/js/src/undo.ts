// Taking back one author's edits.
import type { ReadOptions } from "./client.js";
import { type Coverage, type Difference, HistoryCalls, spell } from "./history.js";
import { understood } from "./options.js";
import type { Json } from "./records.js";
import type { Transport } from "./transport.js";
import { encode, holdsUnsafe } from "./wire.js";

export interface UndoOptions extends ReadOptions {
  author: string;
  /** One key, or else a `prefix`, which may be "" for every key. */
  key?: string;
  prefix?: string;
  /** Both are included. */
  since: Date | string;
  until?: Date | string;
  /**
   * Makes the writes. It is off, for a dry run, since a wrong author or time would take back good edits. Turn it on
   * once the dry run looks right. See journal/switches.md.
   */
  apply?: boolean;
  /**
   * Goes on though the archive lacks edits. It is off since the undo may then bring back a value that one of those
   * removed. Turn it on for a gap that will never be filled. See journal/undo.md.
   */
  despiteGaps?: boolean;
  /** In edits, of which 1,000 is the most. */
  pageSize?: number;
  /** The `next` of an earlier page. */
  after?: string;
}

/** The write that puts one record right. */
export interface UndoOp {
  op: "put" | "delete" | "patch" | "delete_doc";
  key: string;
  diff: Difference[];
}

/** A field that an undo leaves for a person. Its `old` values stay away. */
export interface LeftField {
  key: string;
  document: boolean;
  path: string;
  now: Json[];
  old: Json[];
  /** "overwritten", "order_unknown", "was_conflict", "too_large", "changing", or the code of a refused write. */
  reason: string;
  detail: string;
}

/** What an undo does to some records, by key and documents first. A page may be empty before the last. */
export interface UndoPage extends Coverage {
  /** The `ops` have been made. */
  applied: boolean;
  /** Counts the chosen edits of the page's records. */
  edits: number;
  ops: UndoOp[];
  left: LeftField[];
  next?: string;
  /** Some number here may not be exact. The member writes the exact one. */
  rounded: boolean;
}

/** How long a member may take to plan and write one page. */
export const pageMs = 20_000;

/** A part of {@link Client}. */
export class UndoCalls extends HistoryCalls {
  readonly #transport: Transport;

  constructor(transport: Transport) {
    super(transport);
    this.#transport = transport;
  }

  /**
   * Takes back an author's edits a page at a time, and keeps everybody else's. It writes only with `apply`, and only as
   * far as its pages are taken. To finish one that has stopped, run it again: nothing is written twice.
   */
  async *undo(options: UndoOptions): AsyncGenerator<UndoPage> {
    const { author, key, prefix, since, until, apply, despiteGaps, pageSize, signal } = understood("undo", options);
    const chosen = { author, key, prefix, since: spell(since), until: spell(until), limit: pageSize };
    let after = options.after;
    do {
      const given = Object.entries({ ...chosen, apply, despite_gaps: despiteGaps, after });
      const body = encode(Object.fromEntries(given.filter(([, value]) => value !== undefined)));
      const call = { method: "POST", path: "/v1/undo", body, signal, harmless: !apply, heldMs: pageMs };
      const page: UndoPage = (await this.#transport.call(call)).data;
      after = page.next;
      yield { ...page, rounded: holdsUnsafe([page.ops, page.left]) };
    } while (after);
  }
}
