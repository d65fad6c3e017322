// A batch that the wallet refuses is halved, and its parts are judged one after another, so that the earliest orders get the funds.
// That takes a proof for each part. So refused batches wait in a line of their own, with claims on their funds, while the payer reads
// on. A later batch passes them only if the account covers it beside those claims.

/** Lets refused batches be judged in the order in which they came. */
export class Line {
  /** Settles when the last batch has been judged. */
  #last?: Promise<void>;

  get isEmpty(): boolean {
    return !this.#last;
  }

  /** Returns what settles at a batch's turn, and what ends that turn. */
  join(): { turn?: Promise<void>; leave: () => void } {
    const turn = this.#last;
    let end = () => {};
    const own = (this.#last = new Promise<void>((resolve) => (end = resolve)));
    const leave = () => {
      if (this.#last === own) this.#last = undefined;
      end();
    };
    return { turn, leave };
  }
}
