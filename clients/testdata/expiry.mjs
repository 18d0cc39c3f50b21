// Counts overdue documents, has them deleted, and is refused a patch.
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { Client } from "depot-ledger";

const client = new Client(process.argv[2], { token: process.argv[3] });
const terms = { prefix: "js/permit/", field: "/expires" };
const old = { expires: "2001-01-01T00:00:00Z" };
await client.patch("js/permit/old", old);
await client.patch("js/permit/current", { expires: "2999-01-01T00:00:00Z" });

const count = await client.countOverdue(terms);
assert.deepEqual([count.documents, count.overdue, count.keys], [2, 1, ["js/permit/old"]]);
await assert.rejects(client.putExpiry({ name: "js", ...terms, by: [] }), { code: "bad_request" });
assert.deepEqual((await client.putExpiry({ name: "js", ...terms, grace: "1h" })).by, ["york"]);
const giveUp = Date.now() + 120_000;
while ((await client.expiries())[0].deleted === 0 && Date.now() < giveUp) await setTimeout(50);
assert.equal((await client.countOverdue(terms)).documents, 1);

// A sweep may delete one between its two writes.
async function patchOverdue() {
  for (let attempt = 0; attempt < 5; attempt++) {
    await client.patch(`js/permit/${attempt}`, old);
    await client.patch(`js/permit/${attempt}`, { note: "too late" });
  }
}
await assert.rejects(patchOverdue(), { code: "overdue" });
await client.deleteExpiry("js");
assert.deepEqual(await client.expiries(), []);
