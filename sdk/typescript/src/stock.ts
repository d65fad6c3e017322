// Sparing `incoming` a second reading of a backlog that has the status waited for already.

import { equal } from "./codec.js";
import type { Cursor } from "./cursor.js";
import type { Paid, Receipt } from "./verifier.js";

/**
 * An audit's feed asks for receipts of this status, with their anchors, until a gateway has no more of them, and they are
 * kept here. It decides nothing: the base chain is asked about each just before it is given, and any that is lacking is fetched.
 */
export class Stock {
  status: Paid = "confirmed";
  /** 0 once the feed has gone back to confirmed receipts. */
  room = 0;
  readonly receipts = new Map<string | undefined, Receipt>();

  keep(receipts: Receipt[], key: Uint8Array): void {
    const kept = receipts.filter(({ transfer }) => equal(transfer.toKey, key)).slice(0, this.room);
    for (const receipt of kept) this.receipts.set(receipt.id, receipt);
    this.room -= kept.length;
  }

  /** Removes the receipts of as many of the first payments as it has, and returns them block by block. */
  take(due: { movement: { id?: string }; next: Cursor }[]): Receipt[][] {
    const blocks: Receipt[][] = [];
    for (const { movement, next } of due) {
      const receipt = this.receipts.get(movement.id);
      if (receipt?.height !== next.height || receipt.index !== next.index - 1) break;
      this.receipts.delete(movement.id);
      // One block's receipts may have come in two replies, with different anchors.
      if (blocks.at(-1)?.[0]!.baseBlocks === receipt.baseBlocks) blocks.at(-1)!.push(receipt);
      else blocks.push([receipt]);
    }
    return blocks;
  }
}
