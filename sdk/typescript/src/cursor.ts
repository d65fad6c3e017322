/** A place in the chain: the block at `height`, from its transfer number `index` on. Store all of it. */
export interface Cursor {
  height: number;
  index: number;
  /**
   * The account's balance there, in decimal, and its next nonce. From a cursor that has both, no gateway can leave a
   * payment out unnoticed.
   */
  balance?: string;
  nonce?: number;
  /**
   * Set while the place lies in a gap that the caller has accepted with a `HoleError`'s `next`. The gap ends before the
   * block at `height`, where the account had this proven balance and next nonce.
   */
  gap?: { height: number; balance: string; nonce: number };
  /** The hash of the block at `height`, if `incoming` gave the cursor. It shows whether that block has been replaced. */
  block?: string;
  /** The network's. `incoming` needs it for any place but the beginning. */
  chain_id?: string;
}

/** Takes a cursor as either client writes it. Go's has `known`, and leaves out a balance or a nonce of 0. */
export function readCursor({ known, ...cursor }: Cursor & { known?: boolean }): Cursor {
  return known ? { ...cursor, balance: cursor.balance ?? "0", nonce: cursor.nonce ?? 0 } : cursor;
}
