import type { WriteOptions } from "./client.js";
import { DepotError, OutcomeUnknown } from "./errors.js";
import { parseSpellings } from "./numbers.js";
import { diff, touches } from "./patch.js";
import type { Document, Written } from "./records.js";

/**
 * Lets `change` edit a copy of a document, and has `send` patch the fields that changed.
 * `text` is JSON whose member `doc` has the document's numbers as they are stored.
 */
export async function update<T>(
  read: Document,
  text: string,
  change: (doc: T) => unknown,
  options: WriteOptions = {},
  send: (patch: string, options: WriteOptions) => Promise<Written>,
): Promise<Written | undefined> {
  if (read.partial) throw new DepotError("partial", `${read.key} is too large to read whole`);
  const after = structuredClone(read.doc ?? {});
  await change(after as T);
  const body = diff(read.doc ?? {}, parseSpellings(text).doc, after);
  const patch = JSON.parse(body);
  if (Object.keys(patch).length === 0) {
    const matches = !("ifMatch" in options) || (read.doc && ["*", read.etag].includes(options.ifMatch));
    if (matches && !(read.doc && options.ifAbsent)) return undefined;
    // The replica refuses this, and knows whether an earlier attempt was made.
    options = { ...options, ifMatch: '""', ifAbsent: false };
  }
  const hidden = read.conflicts.find(({ path }) => touches(patch, path));
  if (hidden) throw new DepotError("unseen_conflict", `${hidden.path} of ${read.key} has values that were not shown`);
  return send(body, options).catch((error) => {
    throw error.code === "idempotency_mismatch" ? new OutcomeUnknown(error, options.idempotencyKey ?? "") : error;
  });
}
