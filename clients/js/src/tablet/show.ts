// Records as the client's calls return them.
import type { Accepted, Document, Item, Sibling } from "../records.js";
import { parseDocument } from "../wire.js";
import { fromUtf8, hex, Writer } from "./codec.js";
import { contextOf, encodeContext, type Moment } from "./context.js";
import { checkReadable } from "./markers.js";
import { Merged, type Source } from "./merge.js";
import { canonical } from "./order.js";
import { clientKey, nameOf, type Stored, spell, type Version } from "./record.js";
import { standingOf } from "./seal.js";

/**
 * Returns a record's tag, or undefined if it shows nothing. The tag stays the same when a pending write is made.
 * As at a member, a document's values go into it too, since a patch of nulls and increments adds no version.
 */
export function etagOf(record: Stored, merged?: Merged): string | undefined {
  if (merged ? !merged.exists : record.versions.length === 0) return undefined;
  const facts = record.versions.map((version) => spell(nameOf(version)));
  for (const { path, values, object } of merged?.nodes.values() ?? []) {
    facts.push(JSON.stringify([path, Boolean(object), values.map(({ text }) => canonical(text)).sort()]));
  }
  return `"${hex(new Writer().bytes(JSON.stringify(facts.sort())).hash())}"`;
}

/** Shows the records of one moment. */
export class Presenter {
  constructor(
    readonly at: Moment,
    readonly members: Record<number, string>,
    readonly contexts = true,
  ) {}

  item(key: string, record: Stored): Item {
    checkReadable(key, record);
    const siblings = record.versions.map((version) => this.#sibling(version));
    return { key, context: this.#context(key, record), etag: etagOf(record), partial: false, siblings };
  }

  document(key: string, record: Stored, merged = new Merged(record)): Document {
    checkReadable(key, record);
    const conflicts = merged.root.conflicts().map(({ path, values }) => ({
      path,
      values: values.map(({ text, from }) => ({ value: JSON.parse(text), ...this.#accepted(from) })),
    }));
    const doc = merged.exists ? JSON.parse(merged.root.json()) : null;
    return parseDocument({
      key: clientKey(key),
      context: this.#context(key, record),
      etag: etagOf(record, merged),
      doc,
      conflicts,
      ...standingOf(merged),
    });
  }

  #context(key: string, record: Stored): string {
    return this.contexts ? encodeContext(contextOf(record), key, this.at) : "";
  }

  #sibling(version: Version): Sibling {
    const sibling = { dot: spell(nameOf(version)), ...this.#accepted(version), bytes: version.value as Uint8Array };
    try {
      return { ...sibling, text: fromUtf8(sibling.bytes) };
    } catch {
      return sibling; // it is not text
    }
  }

  #accepted({ dot, edge, author, time, savedAt }: Source): Accepted {
    const member = Number.parseInt(dot.origin.slice(0, 6), 16);
    const accepted = { member: edge || (this.members[member] ?? ""), author, time: new Date(time).toISOString() };
    return savedAt ? { ...accepted, saved_at: new Date(savedAt).toISOString() } : accepted;
  }
}
