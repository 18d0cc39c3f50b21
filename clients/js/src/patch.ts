// JSON merge patches (RFC 7396), with increments.
import type { Json, JsonObject } from "./records.js";
import { encode } from "./wire.js";

/** Returns a field's value in a patch that adds to it. Increments never conflict. */
export function inc(amount: number): JsonObject {
  return { $inc: amount };
}

function isObject(value: Json): value is JsonObject {
  return typeof value === "object" && value !== null && Object.prototype.toString.call(value) === "[object Object]";
}

/** Returns null for a missing field, even one with a name such as "constructor". */
function field(object: JsonObject, name: string): Json {
  return (Object.hasOwn(object, name) ? object[name] : null) ?? null;
}

/** Returns the patch that names only the fields that differ. */
export function diff(before: JsonObject, after: JsonObject): JsonObject {
  const patch: [string, Json][] = [];
  for (const name of new Set([...Object.keys(before), ...Object.keys(after)])) {
    const was = field(before, name);
    const is = field(after, name);
    if (isObject(was) && isObject(is)) {
      const inner = diff(was, is);
      if (Object.keys(inner).length > 0) patch.push([name, inner]);
    } else if (!Object.is(was, is) && JSON.stringify(was) !== encode(is)) {
      patch.push([name, is]);
    }
  }
  return Object.fromEntries(patch);
}

/** Reports whether a patch names the field at a JSON pointer, or replaces an object around it. */
export function touches(patch: JsonObject, pointer: string): boolean {
  for (const escaped of pointer.split("/").slice(1)) {
    const name = escaped.replaceAll("~1", "/").replaceAll("~0", "~");
    if (!Object.hasOwn(patch, name)) return false;
    const inner = patch[name];
    if (!isObject(inner)) return true;
    patch = inner;
  }
  return true;
}
