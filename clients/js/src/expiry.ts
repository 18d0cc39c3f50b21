// Deleting documents once the time in a field has passed.
import type { ReadOptions } from "./client.js";
import { EraseCalls } from "./erase.js";
import { namedPath } from "./queries.js";
import type { Transport } from "./transport.js";
import { encode } from "./wire.js";

/** Which documents are overdue. */
export interface ExpiryTerms {
  prefix: string;
  /** A JSON Pointer, such as "/expires", to a time of RFC 3339. */
  field: string;
  /** How long after that time a document stays, as in "12h". The default is "7d", but an expiry that is put again keeps its own. */
  grace?: string;
}

export interface Expiry extends ExpiryTerms {
  name: string;
  /** The members that may do the deleting, of which the first in reach does. The default is the one that is called. */
  by?: string[];
}

/** An expiry, and what is becoming of it. */
export interface ExpiryStatus extends Required<Expiry> {
  state: "resting" | "sweeping" | "waiting" | "paused";
  sweeper?: string;
  waiting_for?: string[];
  /** Why it is paused, or why the last sweep ended early. */
  problem?: string;
  /** Why it deletes much later than the clocks would have it. */
  late?: string;
  /** Documents, since the sweeper started or took over. */
  deleted: number;
  /** A patch to a document with an earlier time throws "overdue". */
  cutoff?: string;
  /** When the last whole sweep ended. */
  swept?: string;
}

/** What an expiry would make of its documents. */
export interface OverdueCount {
  /** The member's time, less the grace. */
  cutoff: string;
  documents: number;
  /** Those that would be deleted. */
  overdue: number;
  /** Those that would be, but for their seals. */
  sealed: number;
  /** Those with no time in the field. */
  undated: number;
  /** Up to 20 of the overdue. */
  keys: string[];
}

const keysShown = 20;

/** A part of {@link Client}. Every call needs the admin right. */
export class ExpiryCalls extends EraseCalls {
  readonly #transport: Transport;

  constructor(transport: Transport) {
    super(transport);
    this.#transport = transport;
  }

  /** Declares an expiry, in place of any of that name. It begins to delete at once. */
  async putExpiry(expiry: Expiry, options?: ReadOptions): Promise<Required<Expiry>> {
    const path = namedPath("expiries", expiry.name);
    return (await this.#transport.call({ method: "PUT", path, body: encode(expiry), signal: options?.signal })).data;
  }

  async expiries(options?: ReadOptions): Promise<ExpiryStatus[]> {
    return (await this.#transport.call({ method: "GET", path: "/v1/expiries", signal: options?.signal })).data.expiries;
  }

  /** Ends an expiry, and its refusal of patches. */
  async deleteExpiry(name: string, options?: ReadOptions): Promise<void> {
    const path = namedPath("expiries", name);
    await this.#transport.call({ method: "DELETE", path, signal: options?.signal, noContent: true });
  }

  /** Reads every document under the prefix, and changes nothing. No expiry need be declared. */
  async countOverdue({ prefix, field, grace }: ExpiryTerms, options?: ReadOptions): Promise<OverdueCount> {
    const all: OverdueCount = { cutoff: "", documents: 0, overdue: 0, sealed: 0, undated: 0, keys: [] };
    let after = "";
    do {
      const body = encode({ prefix, field, grace: grace ?? "", after });
      const call = { method: "POST", path: "/v1/overdue", body, signal: options?.signal, harmless: true };
      const page: OverdueCount & { next?: string } = (await this.#transport.call(call)).data;
      for (const count of ["documents", "overdue", "sealed", "undated"] as const) all[count] += page[count];
      all.cutoff = page.cutoff;
      all.keys = [...all.keys, ...page.keys].slice(0, keysShown);
      after = page.next ?? "";
    } while (after);
    return all;
  }
}
