// The names that each call's options may have. Plain JavaScript has no type checker to catch a slip.

const read = ["signal"];
const write = [...read, "idempotencyKey", "copies", "ifMatch", "ifAbsent"];
const scan = [...read, "prefix", "after", "until", "reverse", "conflicts", "pageSize", "contexts"];

const known = {
  read,
  scan,
  scanKeys: [...scan, "docs"],
  write,
  putFile: [...write, "type", "progress"],
  upload: [...read, "key", "progress"],
  getFile: [...read, "id", "offset", "length"],
  watch: [...read, "prefix", "after", "contexts"],
  changes: [...read, "prefix", "limit", "waitMs", "includeDocs"],
  history: [...read, "key", "prefix", "author", "since", "until", "diffs", "pageSize", "after"],
  resolve: [...read, "prefix", "prefer", "fields", "only", "apply", "pageSize", "after"],
  undo: [...read, "author", "key", "prefix", "since", "until", "apply", "despiteGaps", "pageSize", "after"],
  erase: [...read, "key", "prefix", "apply", "atMost"],
  erasure: [...read, "key", "prefix"],
  keys: ["docs", "values"],
  op: ["op", "key", "value", "patch", "upload", "sha256", "type", "context", "ifMatch", "ifAbsent"],
  tablet: ["parents", "token", "prefixes", "author", "name", "retryForMs"],
  client: ["token", "retryForMs", "timeoutMs", "fetch"],
};

/** Returns options that are all understood. To ignore one could widen a scan, or drop a write's condition. */
export function understood<T extends object | undefined>(kind: keyof typeof known, options: T): T {
  if (options === undefined || options === null) return options;
  const names = known[kind];
  if (Object.prototype.toString.call(options) !== "[object Object]") {
    throw new TypeError(`expected an object with some of these names: ${names.join(", ")}`);
  }
  const unknown = Object.keys(options).find((name) => !names.includes(name));
  if (unknown !== undefined) throw new TypeError(`"${unknown}" is not one of these names: ${names.join(", ")}`);
  return options;
}
