// Chooses the extremes and markers that a patch makes needless, so that patches with no context do not pile them up.
// internal/document is the same in Go.

import { staying, type Write } from "./effect.js";
import { beats, competes, type Field, isExtreme, type Part } from "./fields.js";
import type { Merged } from "./merge.js";
import { nameOf, originalOf, spell } from "./record.js";

/** How many different values an extreme leaves that are better than its own. */
const betterValuesMax = 2;
/** How many unseen markers a marker leaves at its path. */
const markersMax = 16;

export interface Thinning {
  thins: Write["thins"];
  /** The paths at which the patch's own marker now stands for others that its context has not seen. */
  standIns: string[];
}

/** `seen` has the names that the patch's context has seen. */
export function thin(fields: Field[], merged: Merged, seen?: Set<string>): Thinning {
  const [needless, standIns] = [new Set<Part>(), [] as string[]];
  for (const field of fields) {
    const here = merged.nodes.get(field.path)?.parts ?? (field.path === "" ? merged.root.parts : []);
    if (isExtreme(field)) {
      for (const part of outdone(field, here)) needless.add(part);
    } else if (field.kind === "marker") {
      const unseen = here.filter((part) => part.kind === "marker" && !seen?.has(spell(nameOf(part.of))));
      for (const part of unseen.slice(markersMax)) needless.add(part);
      if (unseen.length > markersMax) standIns.push(field.path);
    }
  }
  const thins = [...merged.parts].flatMap(([version, parts]) => {
    const chosen = parts.map((part) => needless.has(part));
    return chosen.includes(true) ? [{ dot: nameOf(version), stay: staying(chosen) }] : [];
  });
  return { thins, standIns };
}

/**
 * Returns an extreme's rivals, but for the few best that beat it. A member may yet lose those,
 * so it leaves all the better ones that members wrote, and counts each stream's apart.
 */
function outdone(extreme: Field, parts: Part[]): Part[] {
  const rivals = parts.filter((part) => competes(extreme, part));
  const better = rivals.filter((part) => beats(part, extreme.text) && isEdges(part));
  better.sort((a, b) => Number(beats(b, a.text)) - Number(beats(a, b.text)));
  const streams = new Map<string, { last: Part; values: number }>();
  const behind = better.filter((part) => {
    const { origin } = nameOf(part.of);
    const ahead = streams.get(origin);
    const values = ahead ? ahead.values + Number(beats(ahead.last, part.text)) : 1;
    streams.set(origin, { last: part, values });
    return values > betterValuesMax;
  });
  return [...rivals.filter((part) => !beats(part, extreme.text)), ...behind];
}

function isEdges({ of: { label } }: Part): boolean {
  return label !== undefined && originalOf(label) === label;
}
