/** A call failed. A write that throws this was not made, unless it is an {@link OutcomeUnknown}. */
export class DepotError extends Error {
  /** With "position_gone", the first position in the feed after the gap. */
  resume?: string;
  /** With "no_index", an index that would serve the query, if any would. */
  declare?: { name: string; prefix: string; fields: string[] };
  /** With "invalid", the document, and a JSON Pointer to what its schema does not allow. */
  key?: string;
  path?: string;

  constructor(
    /** One of the API's codes, or "unreachable" if no answer came from a replica, though a proxy may have sent its own. */
    readonly code: string,
    detail: string,
    readonly status = 0,
    readonly retryAfterMs = 0,
  ) {
    super(`${detail} (${code})`);
    this.name = new.target.name;
  }
}

/**
 * A write may or may not have been made. To find out, send it again with
 * `idempotencyKey`: to the same replica, within ten minutes.
 */
export class OutcomeUnknown extends DepotError {
  constructor(cause: unknown, readonly idempotencyKey: string) {
    super("outcome_unknown", `the write may have been made: ${cause}`);
    this.cause = cause;
  }
}
