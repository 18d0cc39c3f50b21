// A new client with its caller's own fetch writes at a stand-in for a member that says retries_in_doubt.
import { Client } from "depot-ledger";

async function memberInDoubt(_, { method, headers }) {
  if (method === "GET" || new Headers(headers).has("Idempotency-First-Attempt")) {
    return Response.json({ dot: "1-1", context: "c" }, { headers: { "Depot-Session": "s" } });
  }
  const problem = { status: 500, code: "outcome_unknown", detail: "nothing says that this is a first attempt" };
  return Response.json(problem, { status: 500, headers: { "Content-Type": "application/problem+json" } });
}

await new Client("http://depot", { token: "t", fetch: memberInDoubt, retryForMs: 0 }).put("wagon/7", "fit");
