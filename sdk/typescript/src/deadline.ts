import { onlyFields } from "./fields.js";

/** How long a call keeps trying. With neither field, one minute. */
export interface Deadline {
  timeoutMs?: number;
  signal?: AbortSignal;
}

const DEFAULT_TIMEOUT_MS = 60_000;
const LONGEST_TIMER_MS = 2 ** 31 - 1; // any longer fires at once

/** An abort signal that follows a parent, with a timer that can be set again. Close it when done. */
export class Watchdog {
  readonly #controller = new AbortController();
  readonly #parent?: AbortSignal;
  readonly #follow = () => this.#controller.abort(this.#parent?.reason);
  #timer?: ReturnType<typeof setTimeout>;
  readonly signal = this.#controller.signal;

  constructor(parent: AbortSignal | undefined, ms: number) {
    this.#parent = parent;
    if (parent?.aborted) this.#follow();
    parent?.addEventListener("abort", this.#follow);
    this.reset(ms);
  }

  reset(ms: number): void {
    clearTimeout(this.#timer);
    if (ms <= LONGEST_TIMER_MS) {
      this.#timer = setTimeout(() => this.#controller.abort(new DOMException("time is up", "TimeoutError")), ms);
    }
  }

  close(): void {
    clearTimeout(this.#timer);
    this.#parent?.removeEventListener("abort", this.#follow);
    this.#controller.abort();
  }
}

export const timeoutOf = ({ signal, timeoutMs }: Deadline) => timeoutMs ?? (signal ? Infinity : DEFAULT_TIMEOUT_MS);

/** Runs work with a signal that aborts at the deadline. */
export async function within<T>(deadline: Deadline, work: (signal: AbortSignal) => Promise<T>): Promise<T> {
  const watchdog = new Watchdog(deadline.signal, timeoutOf(deadline));
  try {
    return await work(watchdog.signal);
  } finally {
    watchdog.close();
  }
}

/** `within`, for a caller's own options, which may have these fields besides a deadline's. */
export async function withOptions<T>(
  options: Deadline,
  names: string[],
  work: (signal: AbortSignal) => Promise<T>,
): Promise<T> {
  onlyFields(options, "this call's options", [...names, "timeoutMs", "signal"]);
  return within(options, work);
}

/** Waits for a time, or until the signal aborts. It never throws. */
export const sleep = (timeoutMs: number, signal?: AbortSignal): Promise<unknown> =>
  within({ signal, timeoutMs }, async (s) => s.aborted || new Promise((wake) => s.addEventListener("abort", wake)));

/** How long checking goes on before others get a turn: about one frame of a screen. */
export const SLICE_MS = 15;
let sliceBegan = 0;

/** Lets the page draw, and timers fire, if checking has gone on for a slice. */
export async function yieldIfDue(): Promise<void> {
  if (performance.now() - sliceBegan >= SLICE_MS) await giveWay();
}

/** Lets the page draw, and timers fire, now. */
export async function giveWay(): Promise<void> {
  await new Promise((resume) => {
    if (typeof setImmediate === "function") return setImmediate(resume);
    // A timer would wait a second in a hidden tab.
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = resume;
    port2.postMessage(undefined);
  });
  sliceBegan = performance.now();
}

/** Waits until a promise settles, or the signal aborts. It never throws. */
export const unlessAborted = (promise: Promise<unknown>, signal: AbortSignal): Promise<unknown> =>
  within({ signal }, (s) => Promise.race([promise.catch(() => undefined), sleep(Infinity, s)]));

/** How many transfers a client proves side by side. */
export const MAX_PROOFS_AT_ONCE = 16;

/** Waits for work on all items, and then throws the first failure. Each gets a signal of its own to listen to. */
export async function sideBySide<T>(
  items: T[],
  signal: AbortSignal,
  work: (item: T, signal: AbortSignal) => Promise<unknown>,
): Promise<void> {
  for (const result of await Promise.allSettled(items.map((item) => work(item, AbortSignal.any([signal])))))
    if (result.status === "rejected") throw result.reason;
}

/** `sideBySide`, for so many at a time. */
export async function inWaves<T>(
  items: T[],
  signal: AbortSignal,
  work: (item: T, signal: AbortSignal) => Promise<unknown>,
): Promise<void> {
  for (let at = 0; at < items.length;) await sideBySide(items.slice(at, (at += MAX_PROOFS_AT_ONCE)), signal, work);
}
