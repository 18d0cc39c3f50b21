// Which keys a tablet answers for.
import type { Head } from "./database.js";
import { checkPrefix } from "./intent.js";
import { refusal } from "./refusal.js";

/** The most that a pull may name. */
const prefixesMax = 1024;

/** Returns the same choice of keys in order, without any prefix that another includes. */
export function minimal(prefixes: string[]): string[] {
  if (
    !Array.isArray(prefixes) ||
    prefixes.length === 0 ||
    prefixes.length > prefixesMax ||
    prefixes.some((p) => typeof p !== "string")
  ) {
    throw new TypeError(`a tablet needs an array of 1 to ${prefixesMax} prefixes`);
  }
  prefixes.forEach(checkPrefix);
  return [...new Set(prefixes)]
    .filter((prefix) => !prefixes.some((other) => other !== prefix && prefix.startsWith(other)))
    .sort();
}

export function samePrefixes(a: string[], b: string[]): boolean {
  return JSON.stringify(a) === JSON.stringify(b);
}

export function includes(prefixes: string[], key: string): boolean {
  return prefixes.some((prefix) => key.startsWith(prefix));
}

function notHeld(head: Head, key: string) {
  return refusal(
    "not_held",
    `"${key}" is outside this tablet's prefixes, ${JSON.stringify(head.wanted).slice(0, 200)}`,
  );
}

/** Reports whether the view has been filled at some clients' keys, or prefixes. It throws if it never will be. */
export function holds(head: Head, keys: string[]): boolean {
  for (const key of keys) if (!includes(head.wanted, key)) throw notHeld(head, key);
  return keys.every((key) => includes(head.held, key));
}

/** Is like {@link holds}, for all that the tablet wants under the prefix of a scan or a watch. */
export function holdsUnder(head: Head, prefix: string): boolean {
  const inside = head.wanted.filter((wanted) => wanted.startsWith(prefix));
  return holds(head, inside.length > 0 ? inside : [prefix]);
}
