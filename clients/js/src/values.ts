// What a program may store. Anything that UTF-8 or JSON would change is refused.
import { DepotError } from "./errors.js";
import type { Json } from "./records.js";

export const operators = ["$inc", "$max", "$min"];

/** Returns text that UTF-8 can hold. Half of a surrogate pair, as from cutting an emoji, would become U+FFFD. */
export function wellFormed(text: string, what: string, code = "bad_request"): string {
  if (/\p{Surrogate}/u.test(text)) throw new DepotError(code, `${what} is not valid Unicode: it has half a character`);
  return text;
}

/** Returns a copy of a value's bytes, which a retry finds unchanged. It refuses what is not bytes. */
export function bytesOf(value: Uint8Array | ArrayBuffer): Uint8Array {
  if (value instanceof ArrayBuffer) return new Uint8Array(value.slice(0));
  if (!ArrayBuffer.isView(value) || value.BYTES_PER_ELEMENT !== 1) {
    throw new TypeError("a value must be a string or a Uint8Array");
  }
  return new Uint8Array(value);
}

/**
 * Returns a value as JSON will have it. A member that is undefined is left out, and `toJSON` is honoured.
 * Numbers are left for the writer to check, since a stored 1e400 reads as Infinity and may be sent back as it was.
 */
export function toJson(value: unknown, path = ""): Json {
  const refuse = (what: string) =>
    new DepotError("bad_request", `${path || "the value"} is ${what}, which JSON cannot hold`);
  if (ArrayBuffer.isView(value)) throw refuse("binary data"); // a Buffer's toJSON would make an object of it
  if (hasToJson(value)) {
    const converted = value.toJSON();
    if (converted === null) throw refuse(`an invalid ${value.constructor.name}`); // null would remove the field
    value = converted;
  }
  if (value instanceof Number || value instanceof String || value instanceof Boolean) value = value.valueOf();
  if (value === null || typeof value === "boolean" || typeof value === "number") return value;
  if (typeof value === "string") return wellFormed(value, path);
  if (typeof value !== "object") throw refuse(`of the type ${typeof value}`);
  if (Array.isArray(value)) return Array.from(value, (element, i) => toJson(element, `${path}/${i}`));
  if (hidesContents(value)) throw refuse(`an instance of ${value.constructor?.name}`);
  const bare = operators.find((name) => Object.hasOwn(value, name) && Reflect.get(value, name) === undefined);
  if (bare) throw new DepotError("bad_request", `${path}/${bare} has no operand`); // what is left would replace the field
  const members = Object.entries(value).filter(([, member]) => member !== undefined);
  return Object.fromEntries(
    members.map(([name, member]) => [wellFormed(name, `a name in ${path}/`), toJson(member, `${path}/${name}`)]),
  );
}

function hasToJson(value: unknown): value is { toJSON(): unknown } {
  return typeof (value as { toJSON?: unknown } | undefined)?.toJSON === "function";
}

/** Reports whether an object keeps its contents elsewhere than in its own fields, as a Set, a Map or an Error does. */
function hidesContents(value: object): boolean {
  if (Object.prototype.toString.call(value) !== "[object Object]" || Symbol.iterator in value) return true;
  const prototype = Object.getPrototypeOf(value);
  const ofClass = prototype !== null && Object.getPrototypeOf(prototype) !== null;
  return ofClass && Object.keys(value).length === 0;
}
