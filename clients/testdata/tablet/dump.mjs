// Copies an IndexedDB database to JSON and back: its version, tables, indexes and rows. It uses nothing of the client.
const done = (request) =>
  new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

const mapValues = (object, f) => Object.fromEntries(Object.entries(object).map(([name, v]) => [name, f(v)]));

function encode(v) {
  if (v === undefined) return { $undefined: true };
  if (typeof v === "bigint") return { $bigint: String(v) };
  if (v instanceof Map) return { $map: encode([...v]) };
  if (v instanceof Uint8Array || v instanceof ArrayBuffer) return { $bytes: new Uint8Array(v).toBase64() };
  if (Array.isArray(v)) return v.map(encode);
  return v && typeof v === "object" ? mapValues(v, encode) : v;
}

function decode(v) {
  if (!v || typeof v !== "object") return v;
  if (v.$undefined) return undefined;
  if ("$bigint" in v) return BigInt(v.$bigint);
  if ("$map" in v) return new Map(decode(v.$map));
  if ("$bytes" in v) return Uint8Array.fromBase64(v.$bytes);
  return Array.isArray(v) ? v.map(decode) : mapValues(v, decode);
}

export async function dump(name) {
  const db = await done(indexedDB.open(name));
  const tables = {};
  for (const tableName of db.objectStoreNames) {
    const table = db.transaction(tableName).objectStore(tableName);
    const indexes = [...table.indexNames].map((index) => {
      const { name, keyPath, multiEntry, unique } = table.index(index);
      return { name, keyPath, multiEntry, unique };
    });
    const [keys, values] = await Promise.all([done(table.getAllKeys()), done(table.getAll())]);
    tables[tableName] = { indexes, rows: encode(keys.map((key, i) => [key, values[i]])) };
  }
  db.close();
  return { name, version: db.version, tables };
}

export async function restore({ name, version, tables }) {
  const request = indexedDB.open(name, version);
  request.onupgradeneeded = () => {
    for (const [tableName, { indexes, rows }] of Object.entries(tables)) {
      const table = request.result.createObjectStore(tableName);
      for (const { name, keyPath, ...options } of indexes) table.createIndex(name, keyPath, options);
      for (const [key, value] of decode(rows)) table.put(value, key);
    }
  };
  (await done(request)).close();
}
