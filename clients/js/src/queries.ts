// Indexes and queries: their types, and the adding up of an answer that comes in parts.
import { DepotError } from "./errors.js";
import { parseSpellings } from "./numbers.js";

export type Scalar = string | number | boolean;

/** One value must meet all of these. A range matches only values of its bound's type. */
export interface Operators {
  $lt?: string | number;
  $lte?: string | number;
  $gt?: string | number;
  $gte?: string | number;
  /** A missing field meets this too, as does an array or a set. */
  $ne?: Scalar;
  $exists?: boolean;
  $in?: Scalar[];
  $prefix?: string;
  /** An array's element, or a set's name. */
  $contains?: Scalar;
}

/** Chooses documents by what is in them. A field in conflict matches by every one of its values. */
export interface Selection {
  prefix?: string;
  /** A condition for each of some JSON pointers, such as `{"/batch": "B0042"}`. */
  where?: Record<string, Scalar | Operators>;
  /** Uses this index and no other. */
  index?: string;
  /**
   * Reads every document if no index is ready. It is off since that takes minutes among millions. Turn it on for a
   * question that is asked once. See journal/indexes.md.
   */
  scan?: boolean;
  signal?: AbortSignal;
}

export interface QueryOptions extends Selection {
  /** Only these paths of each document, which then has no context or tag. */
  fields?: string[];
  reverse?: boolean;
  pageSize?: number;
  /** As in a scan. */
  contexts?: boolean;
}

/** A CSV has a row for each document and a column for each of `fields`, or else totals. */
export interface CsvOptions extends Selection {
  fields?: string[];
  reverse?: boolean;
  count?: boolean;
  /** A path, by whose values to count. */
  group?: string;
  /** A path, whose numbers to add up beside each count. */
  sum?: string;
}

/** Declares an index of the documents under a prefix. Put the fields that are matched by equality first. */
export interface IndexSpec {
  name: string;
  prefix?: string;
  fields: string[];
}

/** A declared index, as the replica that was asked has it. */
export interface Index extends Required<IndexSpec> {
  state: "building" | "ready";
  /** From 0 to 1. */
  progress: number;
  /** How many the present or last build has read. */
  documents: number;
  bytes: number;
  /** It could not be read or saved, and has saved nothing since. */
  failing: boolean;
  /** The time since it had followed every edit. */
  lag_seconds: number;
}

/** How many documents have one value in a field. */
export interface Group {
  value: Scalar;
  count: number;
}

/** Admits no name that fetch or a proxy could turn into another path. */
export function namedPath(kind: string, name: string): string {
  if (typeof name === "string" && /^[a-zA-Z0-9][\w.-]*$/.test(name)) return `/v1/${kind}/${name}`;
  throw new DepotError("bad_request", `"${name}" is not a name of letters, digits, dots, dashes and underscores`);
}

/** Refuses an undefined condition. JSON would leave it out, and the query would match more than was meant. */
export function checkWhere(where: Selection["where"]): void {
  for (const [path, condition] of Object.entries(where ?? {})) {
    const parts = typeof condition === "object" && condition !== null ? Object.values(condition) : [condition];
    if (parts.includes(undefined)) throw new DepotError("bad_request", `the condition on ${path} is undefined`);
  }
}

/** Adds up the parts of an answer by each value's text, so that numbers which JavaScript rounds alike stay apart. */
export async function addGroups(parts: AsyncIterable<{ data: { groups: Group[] }; text: string }>): Promise<Group[]> {
  const groups = new Map<string, Group>();
  for await (const { data, text } of parts) {
    const spelled: { value: string }[] = parseSpellings(text).groups;
    for (const [i, { value, count }] of data.groups.entries()) {
      const name = `${typeof value} ${spelled[i].value}`;
      groups.set(name, { value, count: count + (groups.get(name)?.count ?? 0) });
    }
  }
  return [...groups.values()].sort((a, b) => compare(a.value, b.value));
}

const kinds = ["boolean", "number", "string"];

/** Orders values as a replica does. Its strings go by code points, and JavaScript's by UTF-16 units. */
export function compare(a: Scalar, b: Scalar): number {
  if (typeof a !== "string" || typeof b !== "string") {
    return kinds.indexOf(typeof a) - kinds.indexOf(typeof b) || Number(a) - Number(b);
  }
  let i = 0;
  while (i < a.length && a[i] === b[i]) i++;
  return (a.codePointAt(i) ?? -1) - (b.codePointAt(i) ?? -1);
}
