/** How long the wallet may sign without a pause. It sends nothing meanwhile, so several of these must fit before a stall. */
const SIGN_FOR_MS = 4000;

/**
 * Gives the wallet only as many new orders as its key signs in SIGN_FOR_MS. A wallet saves nothing until it has signed all
 * of a call, so with a slow key a larger call could outlast every term. But each call may cost a head's fee, so it gives no
 * fewer. The first order goes alone, which takes no head, and shows how fast the key is.
 */
export class Window {
  readonly #unsigned = new Set<string | undefined>();
  #size = 1;
  #isKeyTimed = false;

  /** Returns how many of the first payments there is room for. It cuts them only if they are more than the whole window. */
  admit(payments: { ref?: string }[]): number {
    const count = Math.min(payments.length, this.#size);
    if (this.#unsigned.size + count > this.#size) return 0;
    for (const { ref } of payments.slice(0, count)) this.#unsigned.add(ref);
    return count;
  }

  /** Is told of each save, and of how long its records took to sign. */
  noteSaved(records: { ref?: string }[], tookMs: number): void {
    if (records.filter(({ ref }) => this.#unsigned.delete(ref)).length === 0) return;
    this.#size = Math.max(1, Math.floor((SIGN_FOR_MS * records.length) / tookMs));
    this.#isKeyTimed = true;
  }

  /** Lets refusals widen the window until the key has been timed, or a backlog with no funds would go one at a time. */
  noteDecided(ref?: string): void {
    if (this.#unsigned.delete(ref) && !this.#isKeyTimed) this.#size++;
  }
}
