import { decodeBase64, encodeBase64 } from "./base64.js";
import { DepotError } from "./errors.js";
import { understood } from "./options.js";
import type { Changes, Condition, Document, Item, Op } from "./records.js";
import { bytesOf, toJson, wellFormed } from "./values.js";

// The keys that have nothing for fetch or a proxy to tidy: no slashes to merge or strip, no dots to resolve,
// no case to fold and no escapes to decode.
const plainKey = /^[a-z0-9_-]+(\/[a-z0-9_-]+)*$/;

/** Puts any key that is not plain in the query, which proxies pass on as it is. */
export function keyPath(space: string, key: string): string {
  if (typeof key !== "string" && !Number.isSafeInteger(key)) throw new DepotError("bad_key", "the key is not a string");
  if (plainKey.test(key)) return `/v1/${space}/${key}`;
  return `/v1/${space}/?key=${encodeURIComponent(wellFormed(key, "the key", "bad_key"))}`;
}

export function query(parameters: Record<string, string | number | boolean | undefined>): string {
  const given = Object.entries(parameters).filter(([, value]) => value);
  return `?${new URLSearchParams(given.map(([name, value]) => [name, wellFormed(String(value), name, "bad_key")]))}`;
}

/** JSON.stringify would turn NaN into null, which in a patch removes the field. */
export function encode(value: unknown): string {
  return JSON.stringify(toJson(value), (name, v) => {
    if (typeof v === "number" && !Number.isFinite(v)) throw new DepotError("bad_request", `${name} is ${v}, which JSON cannot hold`);
    return v;
  });
}

/** Refuses the tag of a record that had none, or the write would be made unconditionally. */
export function checkCondition(condition: Condition): void {
  if ("ifMatch" in condition && !condition.ifMatch) throw new TypeError("ifMatch needs the etag of a record that exists");
}

export function encodeOp(given: Op): object {
  checkCondition(understood("op", given));
  const { ifMatch, ifAbsent, ...op } = given;
  const condition = { if_match: ifMatch, if_none_match: ifAbsent ? "*" : undefined };
  if (op.op !== "put" || typeof op.value === "string") return { ...op, ...condition };
  const { value, ...rest } = op;
  return { ...rest, ...condition, value_base64: encodeBase64(bytesOf(value)) };
}

export function parseItem({ key, context = "", etag, siblings, partial = false }: any): Item {
  return {
    key,
    context,
    etag,
    partial,
    siblings: siblings.map(({ value, value_base64, ...rest }: any) =>
      value_base64 === undefined
        ? { ...rest, bytes: new TextEncoder().encode(value), text: value }
        : { ...rest, bytes: decodeBase64(value_base64) },
    ),
  };
}

export function parseDocument({ key, context = "", etag, doc, conflicts, missing, sealed, amended, partial = false }: any): Document {
  const rounded = holdsUnsafe(doc) || holdsUnsafe(conflicts);
  const rare = { ...(missing && { missing }), ...(sealed && { sealed }), ...(amended && { amended }) };
  return { key, context, etag, doc: doc ?? null, conflicts: conflicts ?? [], partial, rounded, ...rare };
}

export function parseChanges(page: Changes): Changes {
  return { ...page, changes: page.changes.map((change) => ({ ...change, rounded: holdsUnsafe([change.value, change.doc, change.conflicts]) })) };
}

export function holdsUnsafe(value: unknown): boolean {
  if (typeof value === "number") return Math.abs(value) > Number.MAX_SAFE_INTEGER;
  return typeof value === "object" && value !== null && Object.values(value).some(holdsUnsafe);
}

/** Groups the lines of a stream of server-sent events. */
export async function* parseEvents(lines: AsyncIterable<string>): AsyncGenerator<Record<string, string>> {
  let fields: Record<string, string> = {};
  for await (const line of lines) {
    if (line) {
      const colon = line.indexOf(":");
      fields[line.slice(0, colon)] = line.slice(colon + 1).replace(/^ /, "");
    } else {
      if (fields.event) yield fields;
      fields = {};
    }
  }
}
