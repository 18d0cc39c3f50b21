// The sketch by which a tablet checks its parent's guess, as internal/edge/wire/README.md has it.

export class Sketch {
  readonly #parts: number[];

  constructor(readonly cells: BigUint64Array) {
    this.#parts = cells.length < 256 && cells.length % 6 === 0 ? [0, 1, 2, 3, 4, 5] : [0, 1, 2];
  }

  #cell(hash: bigint, part: number): number {
    let x = BigInt.asUintN(64, hash + BigInt(part + 1) * 0x9e3779b97f4a7c15n);
    x = BigInt.asUintN(64, (x ^ (x >> 30n)) * 0xbf58476d1ce4e5b9n);
    x = BigInt.asUintN(64, (x ^ (x >> 27n)) * 0x94d049bb133111ebn);
    const size = this.cells.length / this.#parts.length;
    return part * size + Number((x * BigInt(size)) >> 64n);
  }

  /** Adds a hash to the set, or removes it if it is there. It returns the cells that have changed. */
  toggle(hash: bigint): number[] {
    const changed = this.#parts.map((part) => this.#cell(hash, part));
    for (const at of changed) this.cells[at] ^= hash;
    return changed;
  }

  #looksSingle(at: number): boolean {
    return this.cells[at] !== 0n && this.#cell(this.cells[at], Math.floor((this.#parts.length * at) / this.cells.length)) === at;
  }

  /** Returns the set, unless that is too large for the sketch. It uses the sketch up. */
  recover(): Set<bigint> | undefined {
    const set = new Set<bigint>();
    const queue = [...this.cells.keys()].filter((at) => this.#looksSingle(at));
    for (let next = 0, toggles = 0; next < queue.length && toggles < 2 * this.cells.length; next++) {
      if (!this.#looksSingle(queue[next])) continue;
      const hash = this.cells[queue[next]];
      if (!set.delete(hash)) set.add(hash);
      queue.push(...this.toggle(hash).filter((at) => this.#looksSingle(at)));
      toggles++;
    }
    return this.cells.every((cell) => cell === 0n) ? set : undefined;
  }
}
