// Erases a key and a prefix, and asks how those stand.
import assert from "node:assert/strict";
import { Client } from "depot-ledger";

const client = new Client(process.argv[2], { token: process.argv[3] });
const key = "js/staff/a b&c";
for (const name of [key, "js/staff/2", "js/staff/3"]) await client.put(name, "Patel");

await assert.rejects(client.erasure({ key }), { code: "not_found" });
assert.deepEqual(await client.erase({ key }), { applied: false, records: 1, keys: [key], unheard: [] });
assert.equal((await client.erase({ key, apply: true })).applied, true);
const erasure = await client.erasure({ key });
assert.deepEqual([erasure.key, erasure.later, erasure.sites[0].name], [key, [], "york"]);
assert.ok(erasure.not_covered.includes("keys and authors"));

const prefix = "js/staff/";
await assert.rejects(client.erase({ prefix, apply: true }), { code: "bad_request" });
await assert.rejects(client.erase({ prefix: "", apply: true, atMost: 9 }), { code: "bad_request" });
await assert.rejects(client.erase({ prefix, apply: true, atMost: 1 }), { code: "conflict" });
await assert.rejects(client.erase({ prefix, dryRun: true }), TypeError);
assert.equal((await client.erase({ prefix, apply: true, atMost: 2 })).records, 2);
assert.equal((await client.erasure({ prefix })).prefix, prefix);
assert.deepEqual((await client.get("js/staff/2")).siblings, []);
