// Makes the suite's calls through the TypeScript client, in Node or in a browser.
import { Client, DepotError } from "depot-ledger";

let client, watch;

const toBase64 = (bytes) => btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
const fromBase64 = (text = "") => Uint8Array.from(atob(text), (c) => c.charCodeAt(0));

function record({ key, context, etag, siblings, doc, conflicts, partial, rounded }) {
  if (siblings) return { key, context, etag, partial, values: siblings.map((s) => toBase64(s.bytes)), authors: siblings.map((s) => s.author) };
  return { key, context, etag, partial, rounded, doc, conflicts: Object.fromEntries(conflicts.map((c) => [c.path, c.values.map((v) => v.value)])) };
}

function options(q) {
  const camel = (name) => name.replace(/_(.)/, (_, letter) => letter.toUpperCase());
  return Object.fromEntries(Object.entries(q.options ?? {}).map(([name, value]) => [camel(name), value]));
}

const inTurn = (tokens) => async () => (tokens.length > 1 ? tokens.shift() : tokens[0]) || Promise.reject(new Error("the provider is out of reach"));
const capital = (word) => word[0].toUpperCase() + word.slice(1);

const fileOf = (q) => new Blob(Array(q.times ?? 1).fill(fromBase64(q.value)), { type: q.kind });

const fileCalls = {
  async keep_files(q) {
    await client.putKeepers({ name: q.index, prefix: q.key, members: q.keys });
    return { count: (await client.keepers()).length };
  },
  put_file: (q) => client.putFile(q.key, fileOf(q), q.context, options(q)),
  async attach_file(q) {
    let count;
    const upload = await client.upload(fileOf(q).stream(), { progress: (bytes) => (count = bytes) });
    await client.batch([{ op: "put_file", key: q.key, type: q.kind, ...upload }, { op: "put", key: q.key, value: "attached" }]);
    return { count };
  },
  async get_file(q) {
    const file = await client.getFile(q.key, q.part);
    const sum = new Uint8Array(await crypto.subtle.digest("SHA-256", await file.bytes()));
    return { etag: Array.from(sum, (byte) => byte.toString(16).padStart(2, "0")).join(""), kind: file.type, count: file.size, context: file.context };
  },
  stat_file: async (q) => ({ keys: (await client.statFile(q.key)).siblings.map((file) => file.id) }),
  delete_file: (q) => client.deleteFile(q.key, q.context),
  async scan_files(q) {
    const keys = [];
    for await (const item of client.scanFiles({ prefix: q.key, pageSize: 2 })) keys.push(item.key);
    return { keys };
  },
};

const calls = {
  ...fileCalls,
  async declare({ kind, key: name, patch }) {
    await client[`put${capital(kind)}`]({ name, ...patch });
    return { doc: [await client[`get${capital(kind)}`](name), await client[`${kind}s`]()] };
  },
  undeclare: (q) => client[`delete${capital(q.kind)}`](q.key),
  validate: async (q) => (await client.validate([{ key: q.key, doc: q.patch }]))[0],
  block: (q) => client.block(q.key).then(async () => ({ keys: await client.blocks() })),
  unblock: (q) => client.unblock(q.key).then(async () => ({ keys: await client.blocks() })),
  connect: (q) => void (client = new Client(q.url, { token: q.token ?? inTurn(q.tokens), retryForMs: 1000 * q.retry_seconds, timeoutMs: q.timeout_seconds && 1000 * q.timeout_seconds })),
  set_session: (q) => void (client.session = q.after ?? ""),
  state: () => ({ session: client.session, behind: client.behind !== undefined }),
  get: async (q) => record(await client.get(q.key)),
  get_doc: async (q) => record(await client.getDoc(q.key)),
  put: (q) => client.put(q.key, fromBase64(q.value), q.context, options(q)),
  delete: (q) => client.delete(q.key, q.context, options(q)),
  delete_doc: (q) => client.deleteDoc(q.key, q.context, options(q)),
  patch(q) {
    const { setTimeout } = globalThis;
    // A wait before a retry has jitter, so it is the only one that is no whole number.
    globalThis.setTimeout = (wake, ms, ...rest) => setTimeout(wake, ms % 1 ? ms + 1000 * (q.pause_seconds ?? 0) : ms, ...rest);
    return client.patch(q.key, q.patch, q.context, options(q)).finally(() => (globalThis.setTimeout = setTimeout));
  },
  update: (q) =>
    client.update(q.key, (doc) => {
      for (const [name, element] of Object.entries(q.append ?? {})) doc[name] = [...doc[name], element];
      Object.assign(doc, q.patch);
    }, options(q)),
  async batch(q) {
    const ops = q.ops.map(({ call, value, options: given, ...rest }) => ({ op: call, ...rest, ...options({ options: given }), ...(call === "put" && { value: fromBase64(value) }) }));
    return { keys: (await client.batch(ops)).map((_, i) => ops[i].key) };
  },
  async read(q) {
    const { docs, values } = await client.read({ docs: q.keys, values: q.keys });
    return { records: [...docs, ...values].map(record) };
  },
  async scan_keys(q) {
    const keys = [];
    for await (const key of client.scanKeys({ prefix: q.key, docs: q.docs, until: q.until, reverse: q.reverse, pageSize: 2 })) keys.push(key);
    return { keys };
  },
  async scan(q) {
    const keys = [];
    let [context, etag] = ["", ""];
    for await (const r of client[q.docs ? "scanDocs" : "scan"]({ prefix: q.key, until: q.until, reverse: q.reverse, pageSize: 2, conflicts: q.conflicts, contexts: !q.no_contexts })) {
      keys.push(r.key);
      context += r.context;
      etag += r.etag ?? "";
    }
    return { keys, context, etag };
  },
  async query({ key: prefix, where, fields, reverse }) {
    const found = [];
    for await (const r of client.query({ prefix, where, fields, reverse, pageSize: 2 })) found.push(r);
    return { keys: found.map((r) => r.key), context: found.map((r) => r.context).join("") };
  },
  count: async (q) => ({ count: await client.count({ prefix: q.key, where: q.where, scan: q.scan }) }),
  groups: async (q) => ({ groups: await client.groups(q.fields[0], { prefix: q.key, where: q.where }) }),
  sum: async (q) => {
    const total = await client.sum(q.fields[0], { prefix: q.key, where: q.where, scan: q.scan });
    return { keys: [`${total.count} ${total.exact} ${total.skipped}`] };
  },
  sums: async (q) => {
    const totals = await client.sums(q.fields[0], q.fields[1], { prefix: q.key, where: q.where });
    return { keys: totals.map((t) => `${JSON.stringify(t.value)} ${t.count} ${t.sum} ${t.skipped}`) };
  },
  csv: async (q) => {
    const shape = q.scan ? { sum: q.fields[0], group: q.fields[1], scan: true } : { fields: q.fields };
    return { kind: await client.csv({ prefix: q.key, where: q.where, ...shape }) };
  },
  create_index: async (q) => ({ kind: (await client.createIndex({ name: q.index, prefix: q.key, fields: q.fields })).name }),
  delete_index: (q) => client.deleteIndex(q.index),
  indexes: async () => ({ keys: (await client.indexes()).map((i) => `${i.name} ${i.state}`) }),
  async changes(q) {
    const { changes, next } = await client.changes(q.after, { prefix: q.key });
    return { keys: changes.map((c) => c.key), next };
  },
  async await_changes(q) {
    const { changes } = await client.changes(q.after, { prefix: q.key, waitMs: 30_000, includeDocs: true });
    return { records: changes.map(({ key, batch, doc }) => ({ key, kind: batch, doc })) };
  },
  async watch(q) {
    await watch?.return();
    watch = client[q.docs ? "watchDocs" : "watch"]({ prefix: q.key, after: q.after, contexts: !q.no_contexts });
    return calls.next();
  },
  async put_among_watches(q) {
    const watches = Array.from({ length: 6 }, () => client.watch({ prefix: q.key }));
    await Promise.all(watches.map((w) => w.next()));
    const events = Promise.all(watches.map((w) => w.next()));
    await client.put(q.key, "");
    const keys = (await events).map((event) => event.value.record?.key);
    await Promise.all(watches.map((w) => w.return()));
    return { keys };
  },
  async next() {
    const { value: event } = await watch.next();
    return { kind: event.kind, next: event.id, ...(event.record && record(event.record)) };
  },
};

export async function answer(line) {
  const q = JSON.parse(line);
  try {
    return JSON.stringify((await calls[q.call](q)) ?? {});
  } catch (error) {
    return JSON.stringify({ error: error instanceof DepotError ? error.code : error.stack, key: error.key, path: error.path, next: error.resume, kind: error.declare?.name });
  }
}

if (globalThis.process) {
  const { createInterface } = await import("node:readline");
  for await (const line of createInterface({ input: process.stdin })) console.log(await answer(line));
  process.exit();
}
