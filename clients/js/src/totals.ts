// Sums: their types, and the exact adding up of an answer that comes in parts.
import { DepotError } from "./errors.js";
import { parseSpellings } from "./numbers.js";
import { compare, type Scalar } from "./queries.js";

/** What the numbers in one field of some documents add up to. */
export interface Total {
  /** Of the documents, skipped or not. */
  count: number;
  /** The nearest number to `exact`. */
  sum: number;
  /** The sum in decimal, with every digit. */
  exact: string;
  /** How many add nothing: the field is missing, is in conflict, or is no number of at most 38 digits. */
  skipped: number;
}

/** The total of the documents that have one value in another field. */
export interface GroupTotal extends Total {
  value: Scalar;
}

type Part = Omit<GroupTotal, "exact">;

/** Refuses an empty path, which would ask for something else. */
export function checkedPath(what: string, path: string): string {
  if (!path) throw new DepotError("bad_request", `${what} needs a path, such as /status`);
  return path;
}

/** Adds up the groups of an answer's parts by each value's text, or the parts themselves if they have no groups. */
export async function addTotals(parts: AsyncIterable<{ data: Part & { groups?: Part[] }; text: string }>): Promise<GroupTotal[]> {
  const totals = new Map<string, GroupTotal>();
  for await (const { data, text } of parts) {
    const spelled = parseSpellings(text);
    for (const [i, { value, count, skipped }] of (data.groups ?? [data]).entries()) {
      const spelling: { value?: string; sum: string } = spelled.groups?.[i] ?? spelled;
      const name = `${typeof value} ${spelling.value}`;
      const old = totals.get(name);
      const exact = old ? addDecimals(old.exact, spelling.sum) : spelling.sum;
      const total = { count: count + (old?.count ?? 0), sum: Number(exact), exact, skipped: skipped + (old?.skipped ?? 0) };
      totals.set(name, data.groups ? { value, ...total } : (total as GroupTotal));
    }
  }
  return [...totals.values()].sort((a, b) => compare(a.value, b.value));
}

/** A sum has at most so many digits after its point. */
const places = 38;

function scaled(decimal: string): bigint {
  const [whole, fraction = ""] = decimal.split(".");
  return BigInt(whole + fraction.padEnd(places, "0"));
}

function addDecimals(a: string, b: string): string {
  const sum = scaled(a) + scaled(b);
  const digits = String(sum < 0n ? -sum : sum).padStart(places + 1, "0");
  const fraction = digits.slice(-places).replace(/0+$/, "");
  return `${sum < 0n ? "-" : ""}${digits.slice(0, -places)}${fraction && "."}${fraction}`;
}
