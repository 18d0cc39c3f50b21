// JSON merge patches (RFC 7396), with increments.
import { DepotError } from "./errors.js";
import { Numbers, write } from "./numbers.js";
import type { Json, JsonObject } from "./records.js";
import { operators, toJson } from "./values.js";

/** Returns a field's value in a patch that adds to it. Increments never conflict. An array cannot hold one. */
export function inc(amount: number): JsonObject {
  return { $inc: amount };
}

/** Returns a field's value in a patch that keeps the greater of this and what the field holds. It needs no context. */
export function max(value: number | string): JsonObject {
  return { $max: value };
}

/** Is like {@link max}, and keeps the lesser. */
export function min(value: number | string): JsonObject {
  return { $min: value };
}

function isObject(value: Json): value is JsonObject {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}

/** Returns null for a missing field, even one with a name such as "constructor". */
function field(object: JsonObject, name: string): Json {
  return (Object.hasOwn(object, name) ? object[name] : null) ?? null;
}

/** Returns the JSON of the patch that names only the fields that differ. `spellings` is `before` with its numbers as they are stored. */
export function diff(before: JsonObject, spellings: unknown, after: unknown): string {
  return diffObject(before, spellings, toJson(after) as JsonObject, new Numbers(before, spellings));
}

function diffObject(before: JsonObject, spellings: any, after: JsonObject, numbers: Numbers): string {
  const patch: string[] = [];
  for (const name of new Set([...Object.keys(before), ...Object.keys(after)])) {
    const [was, is] = [field(before, name), field(after, name)];
    if (write(was) === write(is)) continue;
    let text;
    if (isObject(is) && !isOperator(is)) text = diffObject(isObject(was) ? was : {}, spellings?.[name], is, numbers);
    else if (Array.isArray(is)) text = writeArray(Array.isArray(was) ? was : [], spellings?.[name], is, numbers);
    else text = write(is, numbers.spell);
    if (text !== "{}" || !isObject(was)) patch.push(`${JSON.stringify(name)}:${text}`);
  }
  return `{${patch}}`;
}

/** Writes an array that has changed, with each element that has not as it is stored. */
function writeArray(before: Json[], spellings: any, after: Json[], numbers: Numbers): string {
  const alike = new Map<string, { stored: string[]; left: number }>(); // by how they look to JavaScript
  before.forEach((element, i) => {
    const group = alike.get(write(element)) ?? { stored: [], left: 0 };
    group.stored.push(write(element, (_, text) => text, spellings[i]));
    alike.set(write(element), group);
  });
  const groups = after.map((element) => alike.get(write(element)));
  for (const group of groups) if (group) group.left++;
  // If some that look alike have come or gone, nothing says which is which.
  const sure = new Set([...alike.values()].filter(({ stored, left }) => left === stored.length || new Set(stored).size === 1));
  const elements = after.map((element, i) => {
    const group = groups[i];
    if (group && sure.has(group)) return group.stored.at(-group.left--) ?? group.stored[0];
    if (hasOperator(element)) throw new DepotError("bad_request", "an array is one value, and cannot hold a counter, $max or $min");
    return write(element, numbers.spell);
  });
  return `[${elements}]`;
}

/** An operator is sent as it is, so that the replica refuses a bad operand. */
function isOperator(value: object): boolean {
  return operators.some((name) => Object.hasOwn(value, name));
}

function hasOperator(value: Json): boolean {
  if (typeof value !== "object" || value === null) return false;
  return isOperator(value) || Object.values(value).some(hasOperator);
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
