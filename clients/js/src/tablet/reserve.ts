// Chromium closes a database whose commit finds the device's disk full, and must write to open it again.
// So a file of noise, in the origin's private file system, keeps room for that.

const reserveBytes = 512 << 10;
/** The most that getRandomValues fills. */
const pieceBytes = 64 << 10;

export function isFull(error: unknown): boolean {
  return error instanceof DOMException && error.name === "QuotaExceededError";
}

export class Reserve {
  /** Whether saves may go on without a call of {@link keep}. */
  settled = false;
  readonly #file: string;
  #kept?: Promise<boolean>;

  constructor(name: string) {
    this.#file = `${encodeURIComponent(name)}.reserve`;
  }

  /** Writes the file unless it is there, and returns false if there is no room for it. No other failure stops a save. */
  keep(): Promise<boolean> {
    this.#kept ??= this.#write()
      .catch((error) => error)
      .then((error) => {
        this.settled = !isFull(error);
        if (!this.settled) this.doubt();
        return this.settled;
      });
    return this.#kept;
  }

  /** Has the next call look again, since another tab may have released it. */
  doubt(): void {
    [this.#kept, this.settled] = [undefined, false];
  }

  async release(): Promise<void> {
    await this.#kept;
    this.doubt();
    await (await navigator.storage.getDirectory()).removeEntry(this.#file);
  }

  async #write(): Promise<void> {
    const handle = await (await navigator.storage.getDirectory()).getFileHandle(this.#file, { create: true });
    if ((await handle.getFile()).size === reserveBytes) return;
    const piece = () => crypto.getRandomValues(new Uint8Array(pieceBytes));
    const noise = new Blob(Array.from({ length: reserveBytes / pieceBytes }, piece));
    await noise.stream().pipeTo(await handle.createWritable());
  }
}
