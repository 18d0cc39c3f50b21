// Gives a put and a batch values that are not bytes, and reads a number from the feed that JavaScript rounds.
import assert from "node:assert/strict";
import { Client } from "depot-ledger";

const answer = '{"results":[{}],"changes":[{"value":{"serial":9007199254740993}},{"value":{"serial":1}}]}';
let sent;
const client = new Client("http://depot", { token: "t", fetch: async (_, { body }) => ((sent = body), new Response(answer)) });

for (const value of [undefined, [1, 2], new Uint16Array([256]), { a: 1 }]) {
  await assert.rejects(client.put("k", value), TypeError);
  await assert.rejects(client.batch([{ op: "put", key: "k", value }]), TypeError);
}
for (const value of [Buffer.from("x"), Uint8Array.of(120).buffer]) {
  await client.batch([{ op: "put", key: "k", value }]);
  assert.equal(JSON.parse(sent).ops[0].value_base64, btoa("x"));
}
assert.deepEqual((await client.changes()).changes.map((change) => change.rounded), [true, false]);
