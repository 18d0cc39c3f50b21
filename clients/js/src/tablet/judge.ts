// Judges a write against its record as a member would, since its home can no longer refuse it.
import { common, hasAncestors, joined, noAncestry, only, through } from "./ancestry.js";
import { byteLength } from "./codec.js";
import { blind, type Context, contextOf, decodeContext, type Moment } from "./context.js";
import { continuedBy, layOver, type Signature, type Write } from "./effect.js";
import { competes, documentFieldsMax, type Field, isExtreme, parsePatch, Scope } from "./fields.js";
import { type Intent, valueBytesMax } from "./intent.js";
import { Merged, type Node } from "./merge.js";
import { fits64Bits, integer, sameType } from "./order.js";
import {
  type Ancestry,
  type Count,
  Counts,
  chooses,
  clientKey,
  compareDots,
  type Dot,
  isDoc,
  nameOf,
  nothing,
  type Range,
  type Stored,
  sameEdge,
  spell,
  type Version,
  within,
} from "./record.js";
import { refusal } from "./refusal.js";
import { checkSeal } from "./seal.js";
import { etagOf } from "./show.js";
import { thin } from "./thin.js";

// How many values a key or a field may have, and how large a key's may be together, as at a small member.
const siblingsMax = 1024;
const siblingBytesMax = 8 << 20;
/** The size of a counter table from which a member adds no running sum to it. */
const tableBytesMax = 16 << 20;

export interface Verdict {
  write: Write;
  /** The record with the write laid over it. */
  after: Stored;
  /** The writer's next context. */
  answer: Context;
}

/**
 * Resolves a write against the record that the tablet shows, or throws why it is refused.
 * `pending` has the pending labels, and `view` is the record without them.
 */
export function judge(
  intent: Intent,
  before: Stored,
  signature: Signature,
  now: Moment,
  pending: Range[] = [],
  view: Stored = nothing,
): Verdict {
  const { key, value } = intent;
  const merged = isDoc(key) ? new Merged(before) : undefined;
  const given = intent.context ? decodeContext(intent.context, key, now) : undefined;
  const context = matchesTag(intent, etagOf(before, merged)) && !hasSeen(given) ? contextOf(before) : given;

  // A version that has gone counts as an ancestor, since the home would wait for one that will never come.
  const write: Write = { key, value, replaces: stillIn(before, context?.names ?? []), offsets: [], thins: [] };
  write.ancestry = context ? ancestryToReplace(context, before, pending, view) : noAncestry;
  const standIns = new Set(context?.standIns);
  if (merged) {
    const fields = parsePatch((value as string | undefined) ?? "null");
    checkSeal(key, merged, fields);
    const scope = new Scope(fields);
    checkStandIns(standIns, scope);
    const replaced = context ? offsetsOf(context, scope, before, signature.label) : [];
    write.offsets = new Counts(replaced, continuedBy(fields, before.sums, signature.label)).sorted();
    const seen = context && new Set(write.replaces.map(spell));
    for (const field of fields) checkField(field, merged.nodes.get(field.path), seen);
    const thinning = thin(fields, merged, seen);
    write.thins = thinning.thins;
    // Increments at the top of a document replace nothing.
    if (fields.every(({ kind, path }) => kind === (path === "" ? "object" : "$inc")))
      [write.replaces, write.ancestry] = [[], noAncestry];
    for (const path of thinning.standIns) standIns.add(path);
  }
  const after = layOver(before, write, signature);
  if (merged) checkDocumentSize(merged, new Merged(after));
  else checkSiblings(before, after);
  if (after.sums.length > before.sums.length) checkTableSize(before);
  // The home would take nothing from a version that is whole after the write, so it need not wait for that.
  const whole = after.versions.filter(({ stay }) => stay === undefined && after.bans.length === 0);
  const spared = new Set(whole.map(nameOf).map(spell));
  write.replaces = write.replaces.filter((name) => !spared.has(spell(name)));
  const isHearsay = (name: Dot) => name.origin === signature.label.origin && isUntouched(name, pending, view);
  const answer = { ...answerTo(context ?? blind, before, after, signature.label, isHearsay), standIns: [...standIns] };
  return { write, after, answer };
}

function hasSeen({ names, counts, mixed, ancestry }: Context = blind): boolean {
  return names.length + counts.length + mixed.length > 0 || hasAncestors(ancestry);
}

function checkStandIns(standIns: Set<string>, scope: Scope): void {
  const path = [...standIns].find((standIn) => scope.coversInside(standIn));
  if (path === undefined) return;
  const why = `the context's empty object at "${path}" stands for others that it has not seen`;
  throw refusal("context_required", `${why}: read the document again`);
}

/** Throws those refusals of a call that outrank any other of its writes', as at a member. */
export function checkCall(intents: Intent[], records: Stored[]): void {
  if (intents.some(({ value, context, ifMatch = "*" }) => value === undefined && !context && ifMatch === "*"))
    throw refusal("context_required", "a delete needs the context of a read");
  for (const [i, intent] of intents.entries()) {
    if (i > 0 && (intent.ifMatch || intent.ifAbsent))
      // judge begins with the first one's
      matchesTag(intent, etagOf(records[i], isDoc(intent.key) ? new Merged(records[i]) : undefined));
  }
}

/** Throws unless the write's conditions hold. It reports whether one has shown that the writer read this very record. */
function matchesTag({ key, ifMatch, ifAbsent }: Intent, etag?: string): boolean {
  if ((ifAbsent && etag) || (ifMatch && !(etag && [etag, "*"].includes(ifMatch)))) {
    throw refusal("precondition_failed", `"${clientKey(key)}" is not as the condition says: read it again`);
  }
  return Boolean(ifMatch) && ifMatch === etag;
}

function stillIn(record: Stored, names: Dot[]): Dot[] {
  const seen = new Set(names.map(spell));
  return record.versions.map(nameOf).filter((name) => seen.has(spell(name)));
}

/** Hearsay that the outbox has replaced counts as known, in case the pending write in between is set aside. */
function ancestryToReplace(context: Context, shown: Stored, pending: Range[], view: Stored): Ancestry {
  const { known, hearsay } = ancestryAfter(context, shown, () => false);
  const [seen, live] = [context.names, shown.versions.map(nameOf)].map((names) => new Set(names.map(spell)));
  const hidden = view.versions.map(nameOf).filter((name) => !live.has(spell(name)));
  const unseen = shown.versions.map(nameOf).filter((name) => !seen.has(spell(name)));
  const spared = unseen.map(only);
  return { known: joined([...known, ...common(hearsay, [...pending, ...hidden.map(only)], spared)]), hearsay };
}

/** Reports whether nothing but the outbox has taken from one of the tablet's own versions. */
function isUntouched(name: Dot, pending: Range[], view: Stored): boolean {
  const version: Version | undefined = within(pending, name)
    ? { dot: name, label: name, time: 0, author: "", value: "" }
    : view.versions.find((made) => compareDots(nameOf(made), name) === 0);
  return version !== undefined && version.stay === undefined && !view.bans.some((ban) => chooses(ban, version));
}

/**
 * Adds the names that a record lacks to a context's ancestry. One may be mere hearsay if nothing but the outbox has
 * taken from it. Another site's edit may be lost, and leave it to be replaced again.
 */
function ancestryAfter({ names, ancestry }: Context, record: Stored, isHearsay: (name: Dot) => boolean): Ancestry {
  const live = new Set(record.versions.map((version) => spell(nameOf(version))));
  const gone = names.filter((name) => !live.has(spell(name)));
  return {
    known: joined([...gone.filter((name) => !isHearsay(name)).map(only), ...ancestry.known]),
    hearsay: joined([...through(gone.filter(isHearsay)), ...ancestry.hearsay]),
  };
}

/**
 * Returns how much of each running sum a write replaces, which must be just what its context had seen.
 * That includes the offsets which the record has already, since the writes that left those may be lost.
 */
function offsetsOf(context: Context, scope: Scope, record: Stored, label: Dot): Count[] {
  const [sums, offsets] = [new Counts(record.sums), new Counts(record.offsets)];
  const replaced = (count: Count) => scope.covers(count.path);
  const mixed = context.mixed.find((count) => replaced(count) && !offsets.covers(count));
  if (mixed) {
    const why = `the context's increment of "${mixed.path}" went into one sum with others that it has not seen`;
    throw refusal("context_required", `${why}: read the document again`);
  }
  // A context from before a restore may name an operation of this tablet that nobody has, and for which the home would wait.
  const shown = (count: Count) =>
    !sameEdge(count.dot, label) || sums.covers(count) ? count : (sums.find(count.path, count.dot.origin) ?? []);
  return context.counts.flatMap(shown).filter(replaced);
}

/** `seen` has the names that the context has seen, and is undefined if the write has no context. */
function checkField(field: Field, node?: Node, seen?: Set<string>): void {
  if (!node) return;
  if (field.kind === "$inc") {
    checkIncrement(field, node);
  } else if (isExtreme(field)) {
    checkExtreme(field, node);
  } else if (!seen && (field.kind === "value" || field.kind === "null" || node.values.length > 0)) {
    const why = `"${field.path}" exists, and without a context a patch may only add fields, or use $inc, $max or $min`;
    throw refusal("context_required", why);
  } else if (field.kind === "value") {
    const values = node.parts.filter(({ kind }) => kind === "value");
    if (values.length >= siblingsMax && !values.some((part) => seen?.has(spell(nameOf(part.of))))) {
      throw refusal("too_many_siblings", `"${field.path}" has too many conflicting values to add another`);
    }
  }
}

/** Passes an increment that leaves each value within 64 bits, or that brings nearer one which is beyond. */
function checkIncrement({ path, text: amount }: Field, node: Node): void {
  const notACounter = () =>
    refusal("not_a_counter", `"${path}" is no plain 64-bit integer, so it cannot be incremented`);
  if (node.object || (!node.counter && node.parts.some(isExtreme))) throw notACounter();
  for (const { text, counted } of node.values) {
    if (!counted && integer(text) === undefined) throw notACounter();
    const [before, after] = [BigInt(text), BigInt(text) + BigInt(amount)];
    if (!fits64Bits(after) && after ** 2n > before ** 2n)
      throw refusal("bad_request", `adding ${amount} to "${path}" would overflow 64 bits`);
  }
}

/** Passes an extreme unless it would begin a conflict here. */
function checkExtreme(field: Field, node: Node): void {
  if (node.parts.some((part) => competes(field, part))) return;
  if (
    node.object ||
    node.counter ||
    node.parts.some(isExtreme) ||
    node.values.some(({ text }) => !sameType(field.text, text))
  ) {
    const why = `"${field.path}" holds another type of value, a counter or the opposite of ${field.kind}`;
    throw refusal("not_comparable", `${why}: set or remove the field first`);
  }
}

/** Concurrent patches can take a document past its limits, and then any patch passes that makes it no larger. */
function checkDocumentSize(was: Merged, is: Merged): void {
  const [before, after] = [was.size(), is.size()];
  const tooManyFields = after.fields > Math.max(before.fields, documentFieldsMax);
  if (tooManyFields || after.bytes > Math.max(before.bytes, valueBytesMax)) {
    throw refusal("too_large", `a document may have at most ${documentFieldsMax} fields and ${valueBytesMax} bytes`);
  }
}

function checkTableSize({ sums, offsets }: Stored): void {
  const countBytes = 80;
  const bytes = (counts: Count[]) =>
    counts.reduce((sum, { path }, i) => sum + countBytes + (path === counts[i - 1]?.path ? 0 : byteLength(path)), 0);
  if (bytes(sums) + bytes(offsets) > tableBytesMax)
    throw refusal("too_large", "the document has too many running sums; move its fields to a new document");
}

function checkSiblings(before: Stored, after: Stored): void {
  const bytes = ({ versions }: Stored) => versions.reduce((sum, { value }) => sum + value.length, 0);
  if (
    after.versions.length > Math.max(before.versions.length, siblingsMax) ||
    bytes(after) > Math.max(bytes(before), siblingBytesMax)
  ) {
    throw refusal(
      "too_many_siblings",
      "the key has too many siblings to add another: read it, and write with that context",
    );
  }
}

/** Returns a context that has seen the write and all that the request had, and nothing else. */
function answerTo(
  request: Context,
  before: Stored,
  after: Stored,
  label: Dot,
  isHearsay: (name: Dot) => boolean,
): Omit<Context, "standIns"> {
  const [seen, earlier] = [new Counts(request.counts), new Counts(before.sums)];
  const [exact, mixed]: Count[][] = [[], []];
  for (const sum of after.sums) {
    if (compareDots(sum.dot, label) !== 0) continue;
    const previous = earlier.find(sum.path, label.origin);
    (!previous || seen.covers(previous) ? exact : mixed).push(sum);
  }
  const own = after.versions.find((version) => compareDots(version.dot, label) === 0)?.ancestry;
  const { known, hearsay } = ancestryAfter(request, after, isHearsay);
  return {
    names: stillIn(after, [...request.names, label]),
    ancestry: { known, hearsay: own?.hearsay ?? hearsay },
    counts: new Counts(request.counts, exact).sorted(),
    mixed: new Counts(request.mixed, mixed).sorted(),
  };
}
