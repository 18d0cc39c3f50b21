// The primitive encodings of the edge protocol.

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

export function utf8(text: string): Uint8Array<ArrayBuffer> {
  return encoder.encode(text);
}

/** Throws unless the bytes are UTF-8. */
export function fromUtf8(bytes: Uint8Array): string {
  return decoder.decode(bytes);
}

export function byteLength(value: string | Uint8Array): number {
  return typeof value === "string" && /[^ -~]/.test(value) ? utf8(value).length : value.length;
}

/** Orders text as its UTF-8 is ordered. JavaScript's own order puts surrogate pairs before U+E000. */
export function compareText(a: string, b: string): number {
  let i = 0;
  while (i < a.length && a[i] === b[i]) i++;
  return (a.codePointAt(i) ?? -1) - (b.codePointAt(i) ?? -1);
}

export function hex(bytes: Uint8Array): string {
  return bytes.reduce((text, byte) => text + byte.toString(16).padStart(2, "0"), "");
}

export function fromHex(digits: string): Uint8Array {
  return Uint8Array.from(digits.match(/../g) ?? [], (pair) => Number.parseInt(pair, 16));
}

export function randomHex(bytes: number): string {
  return hex(crypto.getRandomValues(new Uint8Array(bytes)));
}

export class Writer {
  #buffer = new Uint8Array(64);
  length = 0;

  raw(bytes: Uint8Array): this {
    this.#reserve(bytes.length);
    this.#buffer.set(bytes, this.length);
    this.length += bytes.length;
    return this;
  }

  uint(n: number): this {
    for (; n >= 0x80; n = Math.floor(n / 0x80)) this.#byte((n % 0x80) | 0x80);
    return this.#byte(n);
  }

  int(n: bigint): this {
    let zigzag = n < 0n ? ~(n << 1n) : n << 1n;
    for (; zigzag >= 0x80n; zigzag >>= 7n) this.#byte(Number(zigzag & 0x7fn) | 0x80);
    return this.#byte(Number(zigzag));
  }

  /** Takes sixteen hexadecimal digits. */
  u64(digits: string): this {
    for (let i = 0; i < 16; i += 2) this.#byte(Number.parseInt(digits.slice(i, i + 2), 16));
    return this;
  }

  bytes(value: string | Uint8Array): this {
    const bytes = typeof value === "string" ? utf8(value) : value;
    return this.uint(bytes.length).raw(bytes);
  }

  list<T>(items: readonly T[], write: (item: T) => unknown): this {
    this.uint(items.length);
    for (const item of items) write(item);
    return this;
  }

  written(): Uint8Array<ArrayBuffer> {
    return this.#buffer.slice(0, this.length);
  }

  /** Returns the 64-bit FNV-1a of what has been written. Its prime is 2^40 + 0x1b3, so halves of 32 bits suffice. */
  hash(): Uint8Array {
    let [high, low] = [0xcbf29ce4, 0x84222325];
    for (let i = 0; i < this.length; i++) {
      const mixed = (low ^ this.#buffer[i]) >>> 0;
      const product = mixed * 0x1b3;
      high = (Math.imul(high, 0x1b3) + (mixed << 8) + Math.floor(product / 2 ** 32)) >>> 0;
      low = product >>> 0;
    }
    return Uint8Array.of(high >>> 24, high >>> 16, high >>> 8, high, low >>> 24, low >>> 16, low >>> 8, low);
  }

  #byte(byte: number): this {
    this.#reserve(1);
    this.#buffer[this.length++] = byte;
    return this;
  }

  #reserve(bytes: number): void {
    if (this.length + bytes <= this.#buffer.length) return;
    const larger = new Uint8Array(2 * this.length + bytes);
    larger.set(this.#buffer.subarray(0, this.length));
    this.#buffer = larger;
  }
}

/** Thrown by a {@link Reader} that has run out of bytes. */
export class Truncated extends Error {}

export class Reader {
  at = 0;

  constructor(readonly buffer: Uint8Array) {}

  get left(): number {
    return this.buffer.length - this.at;
  }

  uint(): number {
    for (let n = 0, weight = 1; ; weight *= 0x80) {
      const byte = this.#byte();
      n += (byte & 0x7f) * weight;
      if (byte < 0x80) return n;
    }
  }

  int(): bigint {
    for (let zigzag = 0n, shift = 0n; ; shift += 7n) {
      const byte = this.#byte();
      zigzag |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80) return zigzag & 1n ? ~(zigzag >> 1n) : zigzag >> 1n;
    }
  }

  u64(): string {
    return hex(this.raw(8));
  }

  /** The result shares the buffer, all of which IndexedDB would store with it. */
  bytes(): Uint8Array {
    return this.raw(this.uint());
  }

  text(): string {
    return fromUtf8(this.bytes());
  }

  list<T>(read: () => T): T[] {
    const items = [];
    for (let count = this.uint(); count > 0; count--) items.push(read());
    return items;
  }

  raw(length: number): Uint8Array {
    if (length > this.left) throw new Truncated("a frame ends too soon");
    this.at += length;
    return this.buffer.subarray(this.at - length, this.at);
  }

  #byte(): number {
    if (this.left === 0) throw new Truncated("a frame ends too soon");
    return this.buffer[this.at++];
  }
}
