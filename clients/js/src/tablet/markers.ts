// A parent sends a marker for a version whose dictionary the members have lost. internal/edge/wire/marker.go makes it.
import type { Transaction } from "./database.js";
import { type Change, clientKey, compareDots, type Stored, type Version } from "./record.js";
import { refusal } from "./refusal.js";
import { readView } from "./view.js";

/** A pull lists it among its streams to say that it knows markers. */
export const takesMarkers = "0".repeat(16);

const isMarker = ({ author }: Version) => author === "\x7f";

export function hasMarker({ versions }: Stored): boolean {
  return versions.some(isMarker);
}

export function checkReadable(key: string, record: Stored): void {
  if (!hasMarker(record)) return;
  const error = refusal("undecodable", `"${clientKey(key)}" cannot be decoded until the members have been salvaged`);
  throw Object.assign(error, { key: clientKey(key) });
}

/** Puts the view's versions, which may be the last readable copies, in the place of some changes' markers. */
export async function keepValues(tx: Transaction, changes: Change[]): Promise<void> {
  for (const change of changes.filter(hasMarker)) {
    const { versions } = await readView(tx, change.key);
    change.versions = change.versions.map((sent) => {
      const own = versions.find(({ dot, time }) => compareDots(dot, sent.dot) === 0 && time === sent.time + 1);
      return own && isMarker(sent) ? { ...own, stay: sent.stay } : sent;
    });
  }
}
