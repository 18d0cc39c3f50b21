// The binary requests of internal/edge/wire/README.md.
import { hasAncestors, noAncestry, writeAncestry } from "./ancestry.js";
import { fromHex, Writer } from "./codec.js";
import type { Operation } from "./effect.js";
import type { Clock, Count, Dot, Stored, Voucher } from "./record.js";

const protocolVersion = 1;
const versionFormer = 0x54;

export interface Pull {
  prefixes: string[];
  clock: Clock;
  streams: string[];
  /** Of the other edges that some of those may belong to. */
  formerTokens: string[];
  /** That of the last commit. It is empty to compare. */
  position: Uint8Array;
  /** Eight bytes for each record, only to compare. */
  hashes: Uint8Array;
  /** Sends only the number of the hashes, and has the parent guess from the clock what has changed. */
  guess?: boolean;
}

export interface Push {
  home: number;
  disk: number;
  clock: Clock;
  /** Consecutive ones of a stream, and at least one. */
  operations: Operation[];
  unblock: boolean;
  /** With `unblock`, has the first made though it is in doubt. */
  remake?: boolean;
  /** No earlier operation of the stream is left in the outbox. */
  oldest?: boolean;
  /** Has it say when each operation was saved, and what its writes cite. */
  dated?: boolean;
  /** Only if the last answer asked for them. */
  vouchers?: Voucher[];
}

class RequestWriter extends Writer {
  dot({ origin, counter }: Dot): this {
    return this.u64(origin).uint(counter);
  }

  clock(clock: Clock): this {
    return this.list([...clock.keys()].sort(), (origin) => this.u64(origin).uint(clock.get(origin) ?? 0));
  }

  count({ path, dot, amount }: Count): this {
    const low = BigInt.asIntN(64, amount);
    const wraps = (amount - low) >> 64n;
    return this.bytes(path).dot(dot).int(low).int(wraps);
  }

  cut(stay?: bigint): this {
    const bytes = stay === 0n ? [0] : [];
    for (let rest = stay ?? 0n; rest > 0n; rest >>= 8n) bytes.push(Number(rest & 0xffn));
    return this.bytes(new Uint8Array(bytes));
  }

  operation({ author, after, writes }: Operation, citing: boolean): this {
    this.bytes(author).list(after, (label) => this.dot(label));
    return this.list(writes, ({ key, value, replaces, offsets, thins, ancestry = noAncestry, cited: all }) => {
      const cited = citing ? all : undefined;
      this.bytes(key).uint((value === undefined ? 1 : 0) | (hasAncestors(ancestry) ? 2 : 0) | (cited ? 4 : 0));
      this.bytes(value ?? "");
      this.list(replaces, (name) => this.dot(name)).list(offsets, (offset) => this.count(offset));
      this.list(thins, ({ dot, stay }) => this.dot(dot).cut(stay));
      if (hasAncestors(ancestry)) writeAncestry(this, ancestry);
      if (cited) this.list(cited, ({ origin, common, proof }) => this.u64(origin).uint(common).bytes(proof));
    });
  }
}

export function encodePull({
  prefixes,
  clock,
  streams,
  position,
  hashes,
  guess,
  formerTokens,
}: Pull): Uint8Array<ArrayBuffer> {
  const w = new RequestWriter();
  if (formerTokens.length > 0) w.uint(versionFormer).list(formerTokens, (token) => w.bytes(token.trim()));
  w.uint(protocolVersion);
  w.list(prefixes, (prefix) => w.bytes(prefix)).clock(clock);
  w.list(streams, (stream) => w.u64(stream)).bytes(position);
  const held = hashes.length / 8;
  if (guess) w.uint(0).clock(clock).uint(held).uint(0);
  else w.uint(held).raw(hashes);
  return w.written();
}

export function encodePush(push: Push): Uint8Array<ArrayBuffer> {
  const { home, disk, clock, operations, unblock, remake, oldest, dated, vouchers } = push;
  const first = operations[0].label;
  const keyed = operations.some(({ retry }) => retry);
  const flags = (unblock ? 1 : 0) | (oldest ? 2 : 0) | (remake ? 8 : 0) | (keyed ? 16 : 0) | (vouchers ? 32 : 0);
  const w = new RequestWriter().uint(protocolVersion).uint(flags | (dated ? 64 : 0));
  w.u64(first.origin).uint(home).uint(disk).clock(clock).uint(first.counter);
  w.list(operations, (operation) => w.operation(operation, dated ?? false));
  if (keyed) for (const { retry = "" } of operations) w.bytes(fromHex(retry));
  if (dated) for (const [i, { time }] of operations.entries()) w.int(BigInt(time - (operations[i - 1]?.time ?? 0)));
  if (vouchers) w.list(vouchers, (voucher) => w.dot(voucher).u64(voucher.mac));
  return w.written();
}

export function encodeClock(clock: Clock): Uint8Array {
  return new RequestWriter().clock(clock).written();
}

export function encodedBytes(operation: Operation): number {
  return new RequestWriter().operation(operation, true).length;
}

/** Returns the eight bytes by which a comparison knows a record. */
export function hashRecord(key: string, { versions, sums, offsets, bans }: Stored): Uint8Array {
  if (bans.length > 0) return new Uint8Array(8); // each replica trims bans when it likes, so this matches nothing
  const w = new RequestWriter().bytes(key);
  w.list(versions, ({ dot, time, stay }) => w.dot(dot).uint(time).cut(stay));
  for (const counts of [sums, offsets]) w.list<Count>(counts, ({ path, dot }) => w.bytes(path).dot(dot));
  return w.hash();
}
