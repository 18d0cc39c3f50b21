// Which stream an operation joins. internal/edge/outbox/lane.go is the same in Go.
import { DepotError } from "../errors.js";
import { randomHex } from "./codec.js";
import type { Head, Stream } from "./database.js";
import type { Hello } from "./frames.js";
import type { Dot, Stored } from "./record.js";

/** Returns the number after which a stream's operations are pending. */
export function madeThrough(stream: Stream): number {
  return Math.min(Math.max(stream.receipt, stream.dropped), stream.last);
}

export function countPending(head: Head): number {
  return [...head.streams.values()].reduce((sum, stream) => sum + stream.last - madeThrough(stream), 0);
}

export function isPending(head: Head, id: string, number: number): boolean {
  const stream = head.streams.get(id);
  return stream !== undefined && number > madeThrough(stream);
}

/** Has later operations begin new streams. */
export function closeStreams(head: Head): void {
  for (const stream of head.streams.values()) stream.open = false;
}

/** Returns what an edge's streams begin with. */
function spellTag(tag: number): string {
  return tag.toString(16).padStart(6, "0");
}

function tagOf(hello: Hello): string {
  return spellTag(hello.stream_tag);
}

/** Returns the tags of the streams that have operations in the outbox. */
function keptTags(head: Head): string[] {
  return [...new Set([...head.streams].filter(([, s]) => s.dropped < s.last).map(([id]) => id.slice(0, 6)))];
}

/** Returns the tags of the streams whose receipts a pull has. */
export function heardTags(hello: Hello): string[] {
  return [hello.stream_tag, ...(hello.former_tags ?? [])].map(spellTag);
}

/** Returns the tokens by which a pull with another one gets the receipts that the outbox and the spares need. */
export function formerTokens(head: Head, present?: string): string[] {
  const formerTokensMax = 64;
  return [...new Set([...keptTags(head), ...Object.keys(head.tokens ?? {})])]
    .flatMap((tag) => head.tokens?.[tag] ?? [])
    .filter((token) => token !== present)
    .slice(0, formerTokensMax);
}

/**
 * Gives a new operation its label, in a stream of the parent. `earlier` has the outbox's latest operations on its keys.
 * A stream is made in order, so those that would wait for another stream, which may be stuck, are kept apart from the rest.
 */
export function nextLabel(head: Head, hello: Hello, earlier: Dot[]): Dot {
  const lane = (follows: boolean) =>
    [...head.streams].find(([id, stream]) => takes(hello, id, stream) && Boolean(stream.follows) === follows);
  const free = lane(false)?.[0];
  const follows = earlier.some(({ origin, counter }) => origin !== free && isPending(head, origin, counter));
  const empty = { open: true, last: 0, receipt: 0, stable: 0, dropped: 0 };
  const [origin, stream] = lane(follows) ?? [
    tagOf(hello) + randomHex(5),
    { home: hello.parent, disk: hello.disk, follows, token: head.tokens?.[tagOf(hello)], ...empty },
  ];
  head.streams.set(origin, stream);
  return { origin, counter: ++stream.last };
}

function takes(hello: Hello, id: string, { open, home, disk }: Stream): boolean {
  return open && home === hello.parent && disk === hello.disk && id.startsWith(tagOf(hello));
}

/**
 * Notes the token with which a parent has begun to serve the wanted prefixes, and closes the streams that its hello outdates.
 * `spare` has the streams of other edges that have spares.
 */
export function greetStreams(head: Head, hello: Hello, token: string, spare: string[]): void {
  const [kept, heard] = [keptTags(head), heardTags(hello)];
  // The view may gain such a save, and with no receipt it would then show twice.
  if ([...head.streams].some(([id, { last }]) => isPending(head, id, last) && !heard.includes(id.slice(0, 6)))) {
    const why = `the tablet keeps saves of another edge than ${hello.edge}, and has no good token of that one`;
    throw new DepotError("forbidden", `${why}: connect with one first`, 403);
  }
  const needed = (tag: string) => kept.includes(tag) || spare.some((id) => id.startsWith(tag));
  const former = Object.entries(head.tokens ?? {}).filter(([tag]) => needed(tag));
  head.tokens = Object.fromEntries([...former, [tagOf(hello), token]]);
  for (const [id, stream] of head.streams) {
    const own = id.startsWith(tagOf(hello));
    // Another member may make the pending operations of a former home, and every later one would be a remaking too.
    const outdated = stream.home === hello.parent ? stream.disk !== hello.disk : isPending(head, id, stream.last);
    if (outdated || !own) stream.open = false;
    if (own && (stream.open || !stream.token)) stream.token = token;
  }
}

/** Closes each stream of which a ban or an offset names an unused label. That is forged, and would take a later write. */
export function closeClaimed(head: Head, { bans, offsets }: Stored): void {
  const banned = bans.flatMap(({ ranges }) => ranges.map(({ origin, through }) => ({ origin, counter: through })));
  for (const { origin, counter } of [...banned, ...offsets.map(({ dot }) => dot)]) {
    const stream = head.streams.get(origin);
    if (stream && counter > stream.last) stream.open = false;
  }
}
