// The one test of whether a replica sent an answer.
import { DepotError } from "./errors.js";

/** All the codes that a replica refuses with. A gateway's problem document has another, or none. */
const apiCodes = `
  bad_request bad_key bad_context no_index unauthenticated forbidden member_removed not_found method_not_allowed
  conflict too_many_siblings not_a_counter not_comparable session_lost position_gone precondition_failed
  not_archived history_gone history_incomplete archive_unreachable overdue
  too_large unsupported_encoding not_held member_only idempotency_mismatch invalid context_required
  outcome_unknown internal compare_required behind home_unreachable syncing index_building overloaded damaged
  disk_full disk_failed undecodable upgrade_required no_keepers upload_mismatch bad_range file_unavailable sealed`
  .trim()
  .split(/\s+/);

/** The resources under /v1 whose answers need have no session. Each answer has one of these fields. */
const sessionless: Record<string, string[] | undefined> = {
  blocks: ["blocks", "person"],
  indexes: ["indexes", "fields"],
  issuers: ["issuers", "issuer", "concurrent"],
  keepers: ["keepers", "members"],
  roles: ["roles", "grants", "concurrent"],
  schemas: ["schemas", "schema", "concurrent"],
  status: ["clock_digest"],
  validate: ["invalid"],
};

/** The refusals that the replica has marked `in_doubt`. */
export const marked = new WeakSet<DepotError>();

const hasType = (response: Response, type: string) => response.headers.get("Content-Type")?.split(";")[0] === type;

/** Reports whether a response is a replica's success. Its body can still be read afterwards. */
export async function succeeded(method: string, path: string, response: Response): Promise<boolean> {
  const absent = method === "GET" && response.status === 404 && hasType(response, "application/json");
  if (response.headers.get("Depot-Session")) return response.ok || absent;
  const fields = sessionless[path.split("/")[2]];
  if (!response.ok || !fields) return false;
  if (response.status === 204) return method === "DELETE" && fields === sessionless.indexes; // which deleteIndex then checks
  const body = await fieldsOf(response.clone());
  return fields.some((name) => name in body);
}

/** Returns a replica's refusal. Anything else, such as a proxy's own page, is "unreachable" whatever its status. */
export async function problem(response: Response): Promise<DepotError> {
  const body = hasType(response, "application/problem+json") ? await fieldsOf(response) : {};
  const { status, code = "", detail, in_doubt, resume, declare, key, path }: Problem = body;
  const waitMs = 1000 * Number(response.headers.get("Retry-After")) || 0;
  if (status !== response.status || !apiCodes.includes(code)) {
    response.body?.cancel().catch(() => {});
    return new DepotError("unreachable", `HTTP ${response.status} is not a member's answer`, response.status, waitMs);
  }
  const error = new DepotError(code, detail ?? `HTTP ${status}`, status, waitMs);
  if (resume) error.resume = resume;
  if (declare) error.declare = declare;
  if (code === "invalid") Object.assign(error, { key, path });
  if (in_doubt) marked.add(error);
  return error;
}

type Problem = Partial<DepotError> & { detail?: string; in_doubt?: boolean };

async function fieldsOf(response: Response): Promise<object> {
  return Object(await response.json().catch(() => null));
}
