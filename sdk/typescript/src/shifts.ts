interface Waiter {
  isDone(): boolean;
  wake(isChosen: boolean): void;
}

/** Work that many calls wait for, and that one of them at a time does for all. */
export class Shifts {
  readonly #waiters = new Set<Waiter>();
  #isTaken = false;

  /**
   * Does the work once nobody else is at it, and says whether it did. It gives up its place when the signal aborts, or
   * if `isDone` after another's work. Only one waiter is woken to take the work: waking all of n calls each time
   * would block the process for n² steps.
   */
  async workOrWait(work: () => Promise<void>, isDone: () => boolean, signal: AbortSignal): Promise<boolean> {
    if (this.#isTaken) {
      const isChosen = !signal.aborted && (await this.#wait(isDone, signal));
      if (!isChosen) return false;
    }
    this.#isTaken = true;
    await work().finally(() => this.#handOver());
    return true;
  }

  #wait(isDone: () => boolean, signal: AbortSignal): Promise<boolean> {
    return new Promise((resolve) => {
      const leave = () => waiter.wake(false);
      const waiter: Waiter = {
        isDone,
        wake: (isChosen) => {
          this.#waiters.delete(waiter);
          signal.removeEventListener("abort", leave);
          resolve(isChosen);
        },
      };
      this.#waiters.add(waiter);
      signal.addEventListener("abort", leave);
    });
  }

  /** The work goes to the newest waiter, whose deadline is likely to be the last. */
  #handOver(): void {
    let next: Waiter | undefined;
    for (const waiter of this.#waiters) {
      if (waiter.isDone()) waiter.wake(false);
      else next = waiter;
    }
    this.#isTaken = next !== undefined;
    next?.wake(true);
  }
}
