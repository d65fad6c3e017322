// A new client believes no proof until its survey has heard from the farthest gateway. A wallet's first payment does not wait
// for that. It is signed early, from a glimpse: the nearest gateway's proof of the account, which is checked and not believed.
// Only its receipt waits for the survey.
//
// Retired keys could have forged a glimpse, so nothing of it enters the wallet, the book or a claim. An early transfer has the
// claim in its `newRef` text, or else an exact nonce, for which the wallet knows by itself that no transfer before it has the ref.

import type * as api from "../api.js";
import type { Instant } from "../clock.js";
import { demand, equal, fromHex, Reader } from "../codec.js";
import { sleep, unlessAborted, Watchdog, within } from "../deadline.js";
import { checkRules } from "../lineage.js";
import type { Draft } from "../once/order.js";
import { Payer } from "../payer.js";
import { checkNew, type Payment } from "../payment.js";
import { hasRefs, windowBlocksOf } from "../ref.js";
import { readSettings } from "../settings.js";
import { checkpointOf } from "../span.js";
import { MemoryStore } from "../store.js";
import { leastFee } from "../terms.js";
import { Admission, closeAt, price } from "./admit.js";
import type { Engine } from "./engine.js";
import type { OpenOrder } from "./orders.js";

export class EarlyPayment {
  readonly #engine: Engine;
  readonly order: OpenOrder;
  readonly #payment: Payment;
  readonly #began: Instant;
  /** The read of the account, which goes on in the background. */
  #scout?: { ended: Promise<unknown>; watchdog: Watchdog };

  /** Returns nothing unless these payments are a new client's first, and are one plain payment. */
  static of(engine: Engine, [payment, other]: Payment[], began: Instant): EarlyPayment | undefined {
    const { prover, account } = engine.payer;
    const isPlain = payment && !other && (payment.kind ?? "pay") === "pay";
    return isPlain && prover.survey.isOverdue && !account.proof ? new EarlyPayment(engine, payment, began) : undefined;
  }

  private constructor(engine: Engine, payment: Payment, began: Instant) {
    [this.#engine, this.#payment, this.#began] = [engine, payment, began];
    this.order = Object.assign(engine.orders.create(payment.ref), { payment });
  }

  /** Opens the order if it can do so before the survey ends, and returns its ref. Otherwise the payment goes the usual way. */
  async sign(signal: AbortSignal): Promise<string | undefined> {
    const [{ payer, orders }, order] = [this.#engine, this.order];
    const drafted = await this.#draft(signal).catch(() => undefined); // the usual way reports what is wrong
    if (!drafted) return;
    return payer.inTurn(async () => {
      // A survey that has all its answers is worth waiting for, since a claim from that needs no exact nonce.
      if (!payer.prover.survey.isGathering || payer.account.proof || orders.byRef.size > 0) return;
      price(drafted.glimpse, order, this.#payment, this.#began, 0, true);
      order.state.closeAtMs = closeAt(payer, this.#payment, 0, this.#began); // the glimpse has a clock of its own
      order.state.signed = { ...drafted.claim, fee: order.state.fee, close: "" };
      await orders.sign([order]);
      [order.isClear, order.leftAt] = [true, performance.now()];
      orders.open(order);
      if (order.state.naming === "unnamed") payer.beforeNextRead = () => this.#believe(drafted.glimpse);
      return order.ref;
    });
  }

  /** Ends the read. Once the survey is over, what is left of it takes no request, and saves the next payment one. */
  async finish(): Promise<void> {
    const [scout, { survey, gateways }] = [this.#scout, this.#engine.payer.prover];
    if (scout && !survey.isOverdue)
      await within({ timeoutMs: gateways.patienceMs / 4 }, (brief) => unlessAborted(scout.ended, brief));
    scout?.watchdog.close();
  }

  /** Throws if there is a reason to refuse the payment, or to ask more. */
  async #draft(signal: AbortSignal): Promise<{ glimpse: Payer; claim: Pick<Draft, "since" | "nonce"> }> {
    const [{ payer }, payment, { state, text }] = [this.#engine, this.#payment, this.order];
    checkNew(payer.sender.account, payment);
    await new Admission(this.#engine, [this.order], this.#began).recall();
    demand(!text || !(await payer.inTurn(async () => payer.store.find(text))), "it has been signed before");
    const known = state.naming === "unnamed" ? undefined : await this.#knownWithout(signal);
    const glimpse = await this.#check(await this.#askNearest(signal));
    const { account, currency, settings } = glimpse;
    glimpse.checkFunds(
      glimpse.checkTerms([payment], () => true),
      account.balance - currency.reserve,
    );
    demand(!currency.freezer && !payer.currency.freezer, "a freeze needs a new proof");
    demand(payer.receivers.opensAnyone(payment, currency), "the receiver must be read");
    const isAgreed = payment.fee || payer.maxFee !== undefined;
    demand(isAgreed || leastFee(payment, currency) <= leastFee(payment, payer.currency), "the genesis asks less");
    if ((known ?? account.nonce) === account.nonce) return { glimpse, claim: { since: 0, nonce: account.nonce } };
    const { height, nonce } = state.clear;
    const isInWindow = height > 0 && height <= account.height && account.height - height < windowBlocksOf(settings) / 2;
    demand(state.naming === "minted" && known! < account.nonce && isInWindow, "the account's past must be read");
    return { glimpse, claim: { since: height, nonce } };
  }

  /**
   * How many of the account's transfers the wallet knows to lack the ref: those up to the order's checkpoint, and those after
   * it in the book. It throws if the book decides the order, or cannot vouch for it.
   */
  async #knownWithout(signal: AbortSignal): Promise<number> {
    const [{ payer, keeper }, order] = [this.#engine, this.order];
    const { newest, entries } = await payer.findInBook([order.ref], signal);
    if (!newest) return order.state.clear.nonce;
    demand(entries.length === 0, "the book has the ref");
    await keeper.consult([order], signal);
    const later = await payer.book.from(order.state.clear.height + 1, signal);
    demand(!order.use && later.every((e) => e.transfer.ref && e.ref !== order.ref), "the book may have the ref");
    return order.state.clear.nonce + later.length;
  }

  /** Reads the account by the survey, and returns the nearest gateway's reply unless that read ends first. */
  #askNearest(signal: AbortSignal): Promise<api.Account | undefined> {
    const [{ payer, keeper }, order, watchdog] = [this.#engine, this.order, new Watchdog(signal, Infinity)];
    return within({ signal, timeoutMs: payer.prover.gateways.patienceMs / 4 }, (brief) => {
      return new Promise((resolve) => {
        const read = async () => {
          await payer.scout(resolve, watchdog.signal).finally(() => resolve(undefined));
          if (order.paying && order.state.naming === "named") {
            await keeper.advance(payer.account, watchdog.signal);
            if (!order.use) await keeper.consult([order], watchdog.signal);
          }
        };
        this.#scout = { ended: read().catch(() => undefined), watchdog }; // failing costs only time
        void sleep(Infinity, brief).then(() => resolve(undefined)); // no gateway is well
      });
    });
  }

  /** Returns a payer that has believed a reply, for the checks of a payment alone. It throws if the reply is false or old. */
  async #check(reply: api.Account | undefined): Promise<Payer> {
    const { prover, sender, address, maxFee } = this.#engine.payer;
    const account = await prover.verifier.glimpse(reply?.proof ?? "", address);
    const { header } = account;
    const isRecent = Math.abs(Date.now() - header.timeMs) <= prover.gateways.currentWithinMs;
    demand(isRecent && header.height >= prover.gateways.proven && hasRefs(header.epoch), "it is old");
    let { settings } = prover.genesis;
    if (!equal(settings.hash, header.nextSettings))
      settings = Reader.whole(fromHex(reply!.settings ?? ""), readSettings);
    demand(equal(settings.hash, header.nextSettings), "those are not the settings that the block names");
    checkRules(settings.ruleVersion);
    const glimpse = new Payer(prover, sender, new MemoryStore());
    glimpse.clock.noteDate(header.timeMs, false);
    return Object.assign(glimpse, { account, settings, maxFee });
  }

  /** Follows the survey. If the glimpse still holds, an unnamed order need not be followed from the genesis. */
  async #believe({ account, prover, address }: Payer): Promise<void> {
    const { state } = this.order;
    const holds = await prover.verifier.balance(account.proof!, address).catch(() => undefined);
    if (holds && account.height > state.clear.height) state.clear = checkpointOf(account);
  }
}
