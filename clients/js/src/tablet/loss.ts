// Works out the masks of an install that takes the view back.
import type { Transaction } from "./database.js";
import { type Mask, readMasks, writeMasks } from "./mask.js";
import { isPending, operationsOf } from "./outbox.js";
import { type Clock, covers, type Dot, isLabel, nameOf, raise, spell, type Version } from "./record.js";
import { eachReplaced, readStaged, readView } from "./view.js";

/**
 * Masks each record in which a pending operation replaces a missing write of another edge.
 * It comes just before the install, and is given the view's clocks on both sides of that, and the new receipts.
 */
export async function addMasks(tx: Transaction, before: Clock, after: Clock, receipts: Clock): Promise<void> {
  // Only writes whose makings the view has had. A stream is made in order, so one label stands for all the earlier.
  const labels: Clock = new Map();
  const waiting = await waitingOperations(tx, receipts, labels);
  if (waiting.length === 0) return;
  await eachReplaced(tx, ({ versions }) => {
    for (const { dot, label } of versions) if (label && isLabel(label) && !covers(after, dot)) raise(labels, label);
  });
  // Neither clock has an origin that was retired before the tablet heard of it, so there only the time can tell.
  const viewHasHad = ({ dot, time }: Version) =>
    covers(before, dot) || (!covers(after, dot) && time < (tx.head.currentAt ?? 0));
  for (const [key, until] of waiting) {
    const [view, next, masks] = await Promise.all([readView(tx, key), readStaged(tx, key), readMasks(tx, key)]);
    const mask: Mask = {
      until,
      labels,
      names: new Set(next.versions.filter(viewHasHad).map((version) => spell(nameOf(version)))),
      live: new Map(view.versions.map((version) => [spell(nameOf(version)), version.stay])),
      offsets: view.offsets,
    };
    writeMasks(tx, key, [...masks, mask]);
  }
}

/** Returns each such key with each stream's last such operation. It adds to `labels` what the lost receipts had shown. */
async function waitingOperations(tx: Transaction, receipts: Clock, labels: Clock): Promise<[string, Dot][]> {
  const waiting = new Map<string, [string, Dot]>();
  const isHeld = ({ origin, counter }: Dot) => counter > (tx.head.streams.get(origin)?.dropped ?? Infinity);
  for (const [id, { last }] of tx.head.streams) {
    for (const { label, writes } of await operationsOf(tx, id, receipts.get(id) ?? 0, last)) {
      for (const { key, replaces, thins } of writes) {
        const others = [...replaces, ...thins.map(({ dot }) => dot)].filter((name) => isLabel(name) && !isHeld(name));
        if (!isPending(tx.head, id, label.counter)) for (const made of [label, ...others]) raise(labels, made);
        if (others.length === 0) continue;
        const next = new Set((await readStaged(tx, key)).versions.map((version) => spell(nameOf(version))));
        if (others.some((name) => !next.has(spell(name)))) waiting.set(id + key, [key, label]);
      }
    }
  }
  return [...waiting.values()];
}
