// Makes one call that overlaps another, and then two more. It is given a member, a client's module, and that client's first argument.
const [member, module, first] = process.argv.slice(2);
const fetch = globalThis.fetch;
// The console calls the site that its module came from, which here is a folder.
globalThis.fetch = (url, options) => fetch(member + String(url).replace(/^.*\/v1\//, "/v1/"), options);

const { Client } = await import(module);
const depot = new Client(first, { token: "token" });
const slow = depot.get("slow");
await depot.get("quick");
await new Client(first, { token: "token" }).get("release");
await slow;
await depot.get("last");
await depot.get("afresh");
