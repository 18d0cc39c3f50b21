// Works out the masks of an install that takes the view back.
import { result, type Transaction } from "./database.js";
import { type Mask, readMasks, writeMasks } from "./mask.js";
import { isPending, type Queued } from "./outbox.js";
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
  for (const id of tx.head.streams.keys()) labels.delete(id); // an operation hides only those before it
  for (const { key, until, earlier } of waiting) {
    const [view, next, masks] = await Promise.all([readView(tx, key), readStaged(tx, key), readMasks(tx, key)]);
    const mask: Mask = {
      until,
      labels: new Map([...labels, ...earlier]),
      names: new Set(next.versions.filter(viewHasHad).map((version) => spell(nameOf(version)))),
      live: new Set(view.versions.map((version) => spell(nameOf(version)))),
      offsets: view.offsets,
    };
    writeMasks(tx, key, [...masks, mask]);
  }
}

interface Waiting {
  key: string;
  until: Dot;
  /** This tablet's lost operations before that one. */
  earlier: Clock;
}

/** Returns each such write. It adds to `labels` the writes that the lost receipts had shown to be made. */
async function waitingOperations(tx: Transaction, receipts: Clock, labels: Clock): Promise<Waiting[]> {
  const waiting: Waiting[] = [];
  const earlier: Clock = new Map();
  const isHeld = ({ origin, counter }: Dot) => counter > (tx.head.streams.get(origin)?.dropped ?? Infinity);
  for (const { label, writes } of await result<Queued[]>(tx.table("outbox").getAll())) {
    if (covers(receipts, label)) continue;
    const wasMade = !isPending(tx.head, label.origin, label.counter);
    for (const { key, replaces, thins } of writes) {
      const others = [...replaces, ...thins.map(({ dot }) => dot)].filter((name) => isLabel(name) && !isHeld(name));
      if (others.length === 0) continue;
      if (wasMade) for (const made of others) raise(labels, made);
      const next = new Set((await readStaged(tx, key)).versions.map((version) => spell(nameOf(version))));
      if (others.some((name) => !next.has(spell(name)))) waiting.push({ key, until: label, earlier: new Map(earlier) });
    }
    if (wasMade) raise(earlier, label);
  }
  return waiting;
}
