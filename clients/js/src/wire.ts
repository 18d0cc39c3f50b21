import { DepotError } from "./errors.js";
import type { Changes, Document, Item, Op } from "./records.js";

export function keyPath(space: string, key: string): string {
  // fetch tidies these two out of a path however they are escaped, and would call another one.
  if (key === "." || key === "..") throw new DepotError("bad_key", `fetch cannot name the key "${key}": use batch and scan`);
  try {
    return `/v1/${space}/${encodeURIComponent(key)}`;
  } catch {
    throw new DepotError("bad_key", "the key is not valid Unicode");
  }
}

export function query(parameters: Record<string, string | number | boolean | undefined>): string {
  const given = Object.entries(parameters).filter(([, value]) => value);
  return "?" + new URLSearchParams(given.map(([name, value]) => [name, String(value)]));
}

/** JSON.stringify would turn NaN into null, which in a patch removes the field. */
export function encode(value: unknown): string {
  return JSON.stringify(value, (name, v) => {
    if (typeof v === "number" && !Number.isFinite(v)) throw new DepotError("bad_request", `${name} is ${v}, which JSON cannot hold`);
    return v;
  });
}

/** Refuses what would be stored as an empty value, as "[object Object]" or as the wrong bytes. */
export function bytesOf(value: Uint8Array | ArrayBuffer): Uint8Array {
  if (value instanceof ArrayBuffer) return new Uint8Array(value);
  if (!ArrayBuffer.isView(value) || value.BYTES_PER_ELEMENT !== 1) throw new TypeError("a value must be a string or a Uint8Array");
  return value;
}

export function encodeOp(op: Op): object {
  if (op.op !== "put" || typeof op.value === "string") return op;
  const { value, ...rest } = op;
  return { ...rest, value_base64: btoa(Array.from(bytesOf(value), (byte) => String.fromCharCode(byte)).join("")) };
}

export function parseItem({ key, context, siblings, partial = false }: any): Item {
  return {
    key,
    context,
    partial,
    siblings: siblings.map(({ value, value_base64, ...rest }: any) =>
      value_base64 === undefined
        ? { ...rest, bytes: new TextEncoder().encode(value), text: value }
        : { ...rest, bytes: Uint8Array.from(atob(value_base64), (c) => c.charCodeAt(0)) },
    ),
  };
}

export function parseDocument({ key, context, doc, conflicts, partial = false }: any): Document {
  return { key, context, doc: doc ?? null, conflicts: conflicts ?? [], partial, rounded: holdsUnsafe(doc) || holdsUnsafe(conflicts) };
}

export function parseChanges(page: Changes): Changes {
  return { ...page, changes: page.changes.map((change) => ({ ...change, rounded: holdsUnsafe(change.value) })) };
}

function holdsUnsafe(value: unknown): boolean {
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
