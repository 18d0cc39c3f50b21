// The one test of whether a depot sent an answer.

// All the codes that a depot refuses with. A gateway's problem document has another, or none.
const apiCodes = `
  bad_request bad_key bad_context no_index unauthenticated forbidden member_removed not_found method_not_allowed
  conflict too_many_siblings not_a_counter not_comparable session_lost position_gone precondition_failed
  not_archived history_gone history_incomplete archive_unreachable overdue
  too_large unsupported_encoding not_held member_only idempotency_mismatch invalid context_required
  outcome_unknown internal compare_required behind home_unreachable syncing index_building overloaded damaged
  disk_full disk_failed undecodable upgrade_required no_keepers upload_mismatch bad_range file_unavailable sealed`
  .trim()
  .split(/\s+/);

// The resources, the demo's among them, whose answers have no session. Each answer has one of these fields.
const sessionless = {
  depots: ["depots"],
  edge: ["token"],
  edges: ["edges"],
  indexes: ["indexes", "fields"],
  members: ["members"],
  status: ["clock_digest"],
};

const hasType = (response, type) => response.headers.get("Content-Type")?.split(";")[0] === type;
const fieldsOf = async (response) => Object(await response.json().catch(() => null));

// succeeded reports whether a response is a depot's success. Its body can still be read afterwards.
export async function succeeded(method, path, response) {
  const absent = method === "GET" && response.status === 404 && hasType(response, "application/json");
  if (response.headers.get("Depot-Session")) return response.ok || absent;
  const fields = sessionless[path.split("/")[1]];
  if (!response.ok || !fields) return false;
  if (response.status === 204) return method === "DELETE"; // which setIndex then checks
  const body = await fieldsOf(response.clone());
  return fields.some((name) => name in body);
}

// problemOf returns a depot's problem document, or null for anything else, such as a proxy's own page.
export async function problemOf(response) {
  const problem = hasType(response, "application/problem+json") ? await fieldsOf(response) : {};
  return problem.status === response.status && apiCodes.includes(problem.code) ? problem : null;
}
