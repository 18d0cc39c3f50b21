// Frees a store that its own outbox has filled. A browser counts a transaction's puts and not its deletes, so on full
// storage no pull can note a receipt. Here the operations that every member has are deleted with no put at all.
// The head then overstates the outbox until the next pull begins, and the overlay goes on showing those operations.
import { byteLength } from "./codec.js";
import { forgetPosition } from "./commit.js";
import type { Database, Stream, Transaction } from "./database.js";
import { FrameDecoder } from "./frames.js";
import { keyBytesMax } from "./intent.js";
import type { Link } from "./link.js";
import { deleteOperations, firstKept } from "./outbox.js";
import { encodePull } from "./requests.js";
import { dropSpares } from "./spares.js";
import { formerTokens } from "./streams.js";

/** Drops the spares. Then it asks a parent which operations are stable, with a pull of next to no records, and deletes those. */
export async function shed(db: Database, link: Link, url: string, signal: AbortSignal): Promise<void> {
  await db.write(dropSpares);
  const head = await db.read((tx) => tx.head);
  const { wanted, streams } = head;
  if ([...streams.values()].every(({ dropped, last }) => dropped === last)) return;
  const none = new Uint8Array();
  const prefixes = [wanted[0] + "~".repeat(keyBytesMax - byteLength(wanted[0]))];
  const request = encodePull({
    prefixes,
    clock: new Map(),
    streams: [...streams.keys()],
    formerTokens: formerTokens(head),
    position: none,
    hashes: none,
  });
  const decoder = new FrameDecoder();
  for await (const chunk of link.pull(url, request, signal)) {
    for (const frame of decoder.take(chunk)) {
      if (frame.kind === "commit" && !frame.install) return;
      if (frame.kind !== "stable") continue;
      return db.write(async (tx) => {
        for (const { origin, counter } of frame.labels) await deleteOperations(tx, origin, counter);
      });
    }
  }
}

/** Has a transaction's head leave out the operations that have been shed, and returns their streams. */
export async function passOverShed(tx: Transaction): Promise<Stream[]> {
  const found = [...tx.head.streams].map(async ([id, stream]) => {
    const gone = (await firstKept(tx, id, stream)) - 1;
    if (gone === stream.dropped) return [];
    [stream.dropped, stream.stable] = [gone, Math.max(stream.stable, gone)];
    return [stream];
  });
  return (await Promise.all(found)).flat();
}

/** Brings the stored head up to date with the operations that have been shed, and reports whether there were any. */
export async function noteShed(tx: Transaction): Promise<boolean> {
  const streams = await passOverShed(tx);
  // The view must gain them all at once, as the overlay loses them.
  if (streams.some(({ dropped, receipt }) => dropped > receipt)) await forgetPosition(tx);
  return streams.length > 0;
}
