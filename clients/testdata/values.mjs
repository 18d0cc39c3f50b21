// Gives a put and a batch values that are not bytes, and reads a number from the feed that JavaScript rounds.
import assert from "node:assert/strict";
import { Client } from "depot-ledger";

const answer = '{"results":[{}],"changes":[{"value":{"serial":9007199254740993}},{"value":{"serial":1}}]}';
const fromMember = (body) => new Response(body, { headers: { "Depot-Session": "s" } });
let sent;
const client = new Client("http://depot", { token: "t", fetch: async (_, { body }) => ((sent = body), fromMember(answer)) });

for (const value of [undefined, [1, 2], new Uint16Array([256]), { a: 1 }]) {
  await assert.rejects(client.put("k", value), TypeError);
  await assert.rejects(client.batch([{ op: "put", key: "k", value }]), TypeError);
}
for (const value of [Buffer.from("x"), Uint8Array.of(120).buffer]) {
  await client.batch([{ op: "put", key: "k", value }]);
  assert.equal(JSON.parse(sent).ops[0].value_base64, btoa("x"));
}
assert.deepEqual((await client.changes()).changes.map((change) => change.rounded), [true, false]);

// Whatever UTF-8 or JSON would change is refused, by every kind of write, and nothing is sent.
const stored = '{"key":"k","context":"c","doc":{"field":1,"vast":1e400},"results":[]}';
const writes = [];
const depot = new Client("http://depot", {
  token: "t",
  fetch: async (_, { method, body }) => {
    if (method !== "GET") writes.push(body);
    return fromMember(stored);
  },
});
const half = "ok \u{1F600}".slice(0, 4);
class Private {
  #count = 1;
  get count() {
    return this.#count;
  }
}
const unstorable = [
  ...[half, { [half]: 1 }, new Date("no date"), { toJSON: () => null }, Number.NaN, 1n, Symbol("s"), () => 1],
  ...[new Set([1]), new Map([[1, 2]]), /x/, new Error("x"), Promise.resolve(1), new Private(), new Array(1), [undefined]],
  ...[Uint8Array.of(1), Buffer.from("x"), new ArrayBuffer(1), new Blob(["x"]), new URLSearchParams("a=1")],
];
for (const value of unstorable.flatMap((value) => [value, { inner: [value] }])) {
  const refusal = { code: "bad_request" };
  await assert.rejects(depot.patch("k", { field: value }), refusal);
  await assert.rejects(depot.batch([{ op: "patch", key: "k", patch: { field: value } }]), refusal);
  await assert.rejects(
    depot.update("k", (doc) => Object.assign(doc, { field: value })),
    refusal,
  );
}
await assert.rejects(depot.put("k", half), { code: "bad_request" });
await assert.rejects(depot.put("k", "v", "", { idempotencyKey: "Łódź" }), { code: "bad_request" });
for (const key of [half, undefined, null, {}]) await assert.rejects(depot.put(key, "v"), { code: "bad_key" });
await assert.rejects(depot.scan({ prefix: half }).next(), { code: "bad_key" });
assert.deepEqual(writes, []);

class Part {
  kind = "disc \u{1F600}";
}
await depot.update("k", (doc) => Object.assign(doc, { field: undefined, at: new Date(0), part: new Part() }));
assert.deepEqual(JSON.parse(writes.pop()), { field: null, at: "1970-01-01T00:00:00.000Z", part: { ...new Part() } });

// Bytes are stored as they were at the call, and survive base64.
const bytes = Uint8Array.from({ length: 20_000 }, (_, i) => i * 7);
const base64 = Buffer.from(bytes).toString("base64");
await depot.batch([{ op: "put", key: "k", value: bytes }]);
assert.equal(JSON.parse(writes.pop()).ops[0].value_base64, base64);
const item = JSON.stringify({ key: "k", siblings: [{ value_base64: base64 }] });
const reader = new Client("http://depot", { token: "t", fetch: async () => fromMember(item) });
assert.deepEqual((await reader.get("k")).siblings[0].bytes, bytes);
await depot.put("k", bytes);
bytes.fill(0);
assert.equal(Buffer.from(writes.pop()).toString("base64"), base64);

// A condition that JSON would leave out would make a query match more than was meant.
for (const condition of [undefined, { $gte: "B", $lt: undefined }]) {
  await assert.rejects(depot.count({ where: { "/batch": condition } }), { code: "bad_request" });
}

// An option that is not understood is refused, since to ignore it would widen a scan or drop a condition.
for (const options of ["draft/", ["draft/"], 7, { prefx: "draft/" }, { if_match: '"tag"' }]) {
  for (const call of ["scan", "scanDocs", "scanKeys", "watch", "watchDocs"]) assert.throws(() => depot[call](options), TypeError);
  await assert.rejects(depot.changes("now", options), TypeError);
  await assert.rejects(depot.getDoc("k", options), TypeError);
  await assert.rejects(depot.put("k", "v", "", options), TypeError);
  await assert.rejects(depot.deleteDoc("k", "c", options), TypeError);
  await assert.rejects(depot.update("k", () => {}, options), TypeError);
}
for (const condition of [{ if_match: '"tag"' }, { if_none_match: "*" }]) {
  await assert.rejects(depot.batch([{ op: "patch", key: "k", patch: {}, ...condition }]), TypeError);
}
for (const field of [{ $inc: undefined }, { $max: undefined }, { $min: undefined }]) {
  await assert.rejects(depot.patch("k", { field }, "c"), { code: "bad_request" });
  await assert.rejects(depot.update("k", (doc) => Object.assign(doc, { field })), { code: "bad_request" });
}
assert.deepEqual(writes, []);
