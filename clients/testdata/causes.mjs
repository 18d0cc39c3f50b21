// Calls a member whose certificate is not trusted, and one that hangs up. Each error must name its cause.
import assert from "node:assert/strict";
import { Client } from "depot-ledger";

const [untrusted, rude] = process.argv.slice(2).map((url) => new Client(url, { token: "t", retryForMs: 0 }));
await assert.rejects(untrusted.put("k", "v"), { code: "untrusted", message: /certificate/ });
await assert.rejects(untrusted.watch().next(), { code: "untrusted" });
await assert.rejects(
  rude.get("k"),
  (error) => error.code === "unreachable" && /closed/.test(error.message) && !!error.cause,
);
await assert.rejects(rude.put("k", "v"), { code: "outcome_unknown", message: /closed/ });
