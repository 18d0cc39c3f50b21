import type { WriteOptions } from "./client.js";
import { DepotError, OutcomeUnknown } from "./errors.js";
import { parseSpellings } from "./numbers.js";
import { diff, touches } from "./patch.js";
import type { Document, JsonObject, Written } from "./records.js";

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
  const after = structuredClone(read.doc ?? {});
  if (!read.partial) await change(after as T);
  let body = "{}";
  let refusal: unknown;
  try {
    body = patchFor(read, text, after);
  } catch (error) {
    if (!options.idempotencyKey) throw error;
    refusal = error;
  }
  if (body === "{}") {
    const matches = !("ifMatch" in options) || (read.doc && ["*", read.etag].includes(options.ifMatch));
    if (!refusal && matches && !(read.doc && options.ifAbsent)) return undefined;
    // The replica refuses this, and knows whether an earlier attempt was made.
    options = { ...options, ifMatch: '""', ifAbsent: false };
  }
  return send(body, options).catch((error) => {
    if (refusal && error.code === "precondition_failed") throw refusal;
    throw error.code === "idempotency_mismatch" ? new OutcomeUnknown(error, options.idempotencyKey ?? "") : error;
  });
}

/** Returns the patch that turns a document into `after`, unless that would replace something that was not shown. */
function patchFor(read: Document, text: string, after: JsonObject): string {
  if (read.partial) throw new DepotError("partial", `${read.key} is too large to read whole`);
  const before = read.doc ?? {};
  const body = diff(before, parseSpellings(text).doc, after);
  const patch = JSON.parse(body);
  // A field in conflict is missing from `before`, so no patch shows that it has been set to null.
  const hidden = read.conflicts.find(({ path }) => touches(patch, path) || (touches(after, path) && !touches(before, path)));
  if (hidden) throw new DepotError("unseen_conflict", `${hidden.path} of ${read.key} has values that were not shown`);
  return body;
}
