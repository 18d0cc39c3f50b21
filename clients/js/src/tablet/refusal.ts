import { DepotError } from "../errors.js";

const statuses = {
  bad_context: 400,
  bad_key: 400,
  bad_request: 400,
  not_a_counter: 409,
  not_comparable: 409,
  sealed: 409,
  too_many_siblings: 409,
  precondition_failed: 412,
  too_large: 413,
  not_held: 421,
  idempotency_mismatch: 422,
  context_required: 428,
  undecodable: 500,
  disk_full: 503,
  syncing: 503,
};

/** Returns the error that a member would answer with. */
export function refusal(code: keyof typeof statuses, detail: string): DepotError {
  return new DepotError(code, detail, statuses[code]);
}
