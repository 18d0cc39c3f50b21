// Comparisons of JSON values by their text, since JavaScript would round their numbers.
import { compareText } from "./codec.js";

export function isString(text: string): boolean {
  return text[0] === '"';
}

export function isNumber(text: string): boolean {
  return /^[-\d]/.test(text);
}

/** Reports whether two values are both numbers or both strings. */
export function sameType(a: string, b: string): boolean {
  return (isString(a) && isString(b)) || (isNumber(a) && isNumber(b));
}

export function fits64Bits(n: bigint): boolean {
  return BigInt.asIntN(64, n) === n;
}

/** Reads a value that is a 64-bit integer, spelled without a point or an exponent. */
export function integer(text: string): bigint | undefined {
  return /^-?\d{1,19}$/.test(text) && fits64Bits(BigInt(text)) ? BigInt(text) : undefined;
}

export function exponentOf(number: string): number {
  return Number(number.split(/e/i)[1] ?? 0);
}

/** Reads a number as sign × 0.digits × 10^scale. */
function decimal(text: string): { sign: number; digits: string; scale: number } {
  const [whole, fraction = ""] = text.split(/e/i)[0].split(".");
  const digits = (whole + fraction).replace(/^-?0*/, "");
  const sign = text[0] === "-" ? -1 : 1;
  return { sign: digits ? sign : 0, digits, scale: digits.length - fraction.length + exponentOf(text) };
}

/** Orders two numbers by their exact values, or two strings by their bytes. */
export function compareValues(a: string, b: string): number {
  if (isString(a)) return compareText(JSON.parse(a), JSON.parse(b));
  const [x, y] = [decimal(a), decimal(b)];
  if (x.sign !== y.sign || x.sign === 0) return x.sign - y.sign;
  const length = Math.max(x.digits.length, y.digits.length);
  return x.sign * (x.scale - y.scale || compareText(x.digits.padEnd(length, "0"), y.digits.padEnd(length, "0")));
}

/** Spells equal values alike, whatever their escapes and the order of their names. 1.0 and 1.00 stay different. */
export function canonical(text: string): string {
  const tagged = text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g, (token) =>
    isString(token) ? `"s${token.slice(1)}` : `"n${token}"`,
  );
  return JSON.stringify(JSON.parse(tagged), (_, value) =>
    value?.constructor === Object
      ? Object.fromEntries(Object.entries(value).sort(([a], [b]) => compareText(a, b)))
      : value,
  );
}
