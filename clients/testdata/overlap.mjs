// Makes one call that overlaps two others, and then two more. It is given a member, a client's module, and that client's first argument.
const [member, module, first] = process.argv.slice(2);
const fetch = globalThis.fetch;
globalThis.fetch = (path, options) => fetch(new URL(path, member), options);

const { Client } = await import(module);
const depot = new Client(first, { token: "token" });
const slow = depot.get("slow");
await depot.get("quick");
await depot.get("release");
await slow;
await depot.get("last");
await depot.get("afresh");
