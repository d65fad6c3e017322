// A book in a file of lines that only grows, in the Go client's format. A line is words with a space after each, and then
// eight hex digits: the CRC-32 of all the words and spaces so far, in this line and those before it.
//
//     entry REF ID HEIGHT BLOCK_HASH TIME_MS TRANSFER
//     checkpoint CHAIN_ID ACCOUNT HEIGHT NONCE FENCED TIME_MS UNREAD SETTLED
//     refounded LAST_HEIGHT CHAIN_ID ACCOUNT HEIGHT NONCE FENCED TIME_MS UNREAD SETTLED
//
// Each beginning of the file is an older book, and so is true. The file is cut at the first line that is damaged, or that
// follows a removed one, and the wallet reads the rest from the chain again. For the same reason a process that was frozen
// until it lost its lock can cost the next one only time.

import { createReadStream } from "node:fs";
import { constants, copyFile, type FileHandle, open } from "node:fs/promises";
import { crc32 } from "node:zlib";

import { type Change, type Checkpoint, MemoryBook } from "./book.js";
import { yieldIfDue } from "./deadline.js";

const SUM_BYTES = 9;
const LINES_PER_TASK = 1024;
const LONGER_THAN_ANY_ENTRY = 1 << 20;
const sumText = (sum: number) => `${sum.toString(16).padStart(8, "0")}\n`;

const wordsOf = (c: Checkpoint) =>
  [c.chainId, c.account, c.height, c.nonce, Number(c.fenced), c.timeMs, c.unread, c.settled].join(" ");

function checkpointIn([chainId = "", account = "", ...numbers]: string[]): Checkpoint {
  const [height = 0, nonce = 0, fenced, timeMs = 0, unread = 0, settled = 0] = numbers.map(Number);
  return { chainId, account, height, nonce, fenced: fenced === 1, timeMs, unread, settled };
}

function changeIn([kind, ...words]: string[]): Change | undefined {
  if (kind === "checkpoint") return { rows: [], checkpoint: checkpointIn(words) };
  if (kind === "refounded") return { rows: [], lastHeight: Number(words[0]), checkpoint: checkpointIn(words.slice(1)) };
  const [ref = "", id = "", height, blockHash = "", timeMs, hex = ""] = words;
  if (kind === "entry") return { rows: [{ ref, id, height: Number(height), blockHash, timeMs: Number(timeMs), hex }] };
}

/** It reads its file when it is first used, and makes one only when it is written. */
export class FileBook extends MemoryBook {
  readonly #path: string;
  #loaded?: Promise<void>;
  #file?: FileHandle;
  /** Of the good lines, and of those that wait to be written. */
  #size = 0;
  #sum = 0;
  #lastWrite: Promise<unknown> = Promise.resolve();
  /** After a failed write the book goes on in memory. */
  #failure?: Error;
  #isClosed = false;

  constructor(path: string) {
    super();
    this.#path = path;
  }

  protected override async ready(): Promise<void> {
    if (this.#isClosed) throw new Error("the store is closed");
    await (this.#loaded ??= this.#load().catch((error) => ((this.#loaded = undefined), Promise.reject(error))));
  }

  /** Reads the file in pieces, since Node reads none of 2 GiB whole. */
  async #load(): Promise<void> {
    let [rest, isDamaged, hasLostLines] = [Buffer.alloc(0) as Buffer, false, false];
    try {
      for await (const piece of createReadStream(this.#path, {
        start: this.#size,
        highWaterMark: LONGER_THAN_ANY_ENTRY,
      })) {
        rest = isDamaged ? piece : await this.#replay(Buffer.concat([rest, piece]));
        if ((hasLostLines = rest.includes("\n"))) break;
        isDamaged ||= rest.length > LONGER_THAN_ANY_ENTRY;
      }
    } catch (error) {
      if ((error as NodeJS.ErrnoException).code !== "ENOENT") throw error;
    }
    if (hasLostLines) await this.#keepDamaged().catch((cause) => this.#fail(cause));
  }

  /** Takes the good lines at the beginning of some bytes, and returns the rest. */
  async #replay(data: Buffer): Promise<Buffer> {
    let start = 0;
    for (let lines = 1, end; (end = data.indexOf("\n", start) + 1) > start + SUM_BYTES; lines++) {
      const words = data.subarray(start, end - SUM_BYTES);
      const sum = crc32(words, this.#sum);
      const isWhole = data.toString("latin1", end - SUM_BYTES, end) === sumText(sum);
      const change = isWhole && changeIn(words.toString("latin1").split(" "));
      if (!change) break;
      this.apply(change);
      [this.#size, this.#sum, start] = [this.#size + end - start, sum, end];
      if (lines % LINES_PER_TASK === 0) await yieldIfDue();
    }
    return data.subarray(start);
  }

  /** The chain cannot give again what `reconcile` was told, or what is of an earlier network, so a person may want the rest. */
  async #keepDamaged(): Promise<void> {
    let sum = 0;
    for await (const piece of createReadStream(this.#path)) sum = crc32(piece, sum);
    await copyFile(this.#path, `${this.#path}.damaged-${sumText(sum).trim()}`);
  }

  #fail(cause: unknown): Error {
    return (this.#failure ??= new Error(`the book cannot be saved (${cause}); open the store again`, { cause }));
  }

  protected override keep({ rows, checkpoint, lastHeight }: Change, needsSync: boolean): Promise<void> {
    const lines = rows.map((r) => `entry ${r.ref} ${r.id} ${r.height} ${r.blockHash} ${r.timeMs} ${r.hex} `);
    const kind = lastHeight === undefined ? "checkpoint" : `refounded ${lastHeight}`;
    if (checkpoint) lines.push(`${kind} ${wordsOf(checkpoint)} `);
    const data = Buffer.concat(
      lines.map((words) => Buffer.from(words + sumText((this.#sum = crc32(words, this.#sum))))),
    );
    const offset = (this.#size += data.length) - data.length;
    const writing = this.#lastWrite.then(() => this.#write(data, offset, needsSync));
    this.#lastWrite = writing.catch(() => undefined);
    return writing;
  }

  async #write(data: Buffer, offset: number, needsSync: boolean): Promise<void> {
    if (this.#failure) throw this.#failure;
    try {
      if (!this.#file) {
        this.#file = await open(this.#path, constants.O_WRONLY | constants.O_CREAT, 0o600);
        await this.#file.truncate(offset);
      }
      for (let at = 0; at < data.length;)
        at += (await this.#file.write(data, at, data.length - at, offset + at)).bytesWritten;
      if (needsSync) await this.#file.sync();
    } catch (cause) {
      throw this.#fail(cause);
    }
  }

  async close(): Promise<void> {
    this.#isClosed = true;
    const closing = this.#lastWrite.then(() => {
      this.#failure ??= new Error("the store is closed");
      return this.#file?.close();
    });
    await (this.#lastWrite = closing);
  }
}
