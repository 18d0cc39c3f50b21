// The globals with which the tablet's tests drive a tab. Keys given to these helpers are relative to the prefix P.
import { inc, max, min, Tablet } from "depot-ledger";

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

const spelled = (value) =>
  JSON.stringify(value, (_, v) => (v?.constructor === Object ? Object.fromEntries(Object.entries(v).sort()) : v));

const unhandled = [];
addEventListener("unhandledrejection", ({ reason }) => unhandled.push(String(reason?.stack ?? reason)));

function same(got, want) {
  if (unhandled.length > 0) throw new Error(`nothing handled ${unhandled}`);
  if (spelled(got) !== spelled(want))
    throw new Error(`got ${spelled(got)?.slice(0, 999)}, want ${spelled(want)?.slice(0, 999)}`);
}

/** The limit only ends a test that has failed. */
async function eventually(look, want = true) {
  const giveUp = performance.now() + 80_000;
  let got = await look();
  for (; spelled(got) !== spelled(want) && performance.now() < giveUp; got = await look()) await sleep(20);
  same(got, want);
}

async function start(prefix, token, parents) {
  globalThis.P = prefix;
  globalThis.options = { parents, token, prefixes: [prefix], author: "j.patel" };
  globalThis.tablet = await Tablet.open(options);
}

/** Returns an object whose `docs` a watch keeps equal to the tablet's documents. */
function mirror() {
  const docs = {};
  const follow = async () => {
    for await (const { kind, record } of tablet.watchDocs()) {
      if (kind !== "change") for (const key of Object.keys(docs)) delete docs[key];
      for await (const { key, doc } of kind === "change" ? [record] : tablet.scanDocs())
        docs[key.slice(P.length)] = doc ?? undefined;
    }
  };
  follow();
  return { docs };
}

/** Counts the records that are on the device, whether or not the tablet shows them. */
async function storedRecords() {
  const done = (request) =>
    new Promise((resolve) => request.addEventListener("success", () => resolve(request.result)));
  const db = await done(indexedDB.open("depot-ledger/default"));
  return done(db.transaction("view").objectStore("view").count()).finally(() => db.close());
}

Object.assign(globalThis, {
  ...{ Tablet, inc, max, min, sleep, same, eventually, start, mirror, storedRecords },
  doc: async (key) => (await tablet.getDoc(P + key)).doc,
  texts: async (key) => (await tablet.get(P + key)).siblings.map(({ text }) => text).sort(),
  keys: async (scan) => (await Array.fromAsync(tablet.scanKeys(scan))).map((key) => key.slice(P.length)),
  stated: async (name) => (await tablet.status())[name],
  refused: async (code, call) =>
    same(
      await call.then(
        () => "success",
        (error) => error.code ?? error.name,
      ),
      code,
    ),
});
