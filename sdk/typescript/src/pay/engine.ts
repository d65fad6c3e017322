import type { Payer } from "../payer.js";
import { Explainer } from "./explain.js";
import { Bookkeeper } from "./follow.js";
import { Minter } from "./newref.js";
import { OldStore } from "./oldstore.js";
import { Orders } from "./orders.js";

/** The parts of one wallet that its calls share. */
export class Engine {
  readonly payer: Payer;
  readonly orders: Orders;
  readonly minter: Minter;
  readonly old: OldStore;
  readonly explainer: Explainer;
  readonly keeper: Bookkeeper;

  constructor(payer: Payer) {
    this.payer = payer;
    this.orders = new Orders(payer);
    this.minter = new Minter(payer);
    this.old = new OldStore(payer, this.orders);
    this.explainer = new Explainer(payer, this.old);
    this.keeper = new Bookkeeper(payer, this.orders, this.old, this.explainer);
  }
}
