// Gathering what is proven of one payment, for `judge` to decide its outcome.

import { type Doubt, type Evidence, judge, type Subject } from "./once/verdict.js";
import { confirm, FENCED, mayHideRef, type Outcome } from "./outcome.js";
import { endOf, KEYS_CHANGED, type SenderProof } from "./presentkeys.js";
import { isNamed } from "./ref.js";
import { closesAnother } from "./refundmemo.js";
import { isFencedOff, type Transfer } from "./transfer.js";
import { judgedBy, type Use } from "./use.js";

export interface Inquiry<O extends Partial<Outcome> = Outcome> {
  outcome: O;
  subject: Subject;
  /** With none, any terms will do. */
  hasTerms?: (t: Transfer) => boolean;
  /** The payment's. */
  memo?: Uint8Array | string;
  /** It leaves the two users to `settle`, which compares them with the payment. */
  evidence: Evidence;
  refUser?: Use;
  nonceUser?: Use & {
    transfer: Transfer;
    /** Its block is from below rule version 4. */
    precedesRefs?: boolean;
    /** The sender had a ref in an earlier block. */
    followsRef?: boolean;
  };
}

/** An inquiry into a signed transfer, with a proof of its sender if there is one. */
export function inquiryInto(outcome: Outcome, sender?: SenderProof): Inquiry {
  const t = outcome.transfer;
  const naming = t.ref === undefined ? undefined : isNamed(t.ref) ? "named" : "unnamed";
  const evidence = sender && {
    nonceIsFree: t.isExact && t.nonce >= sender.nonce,
    nonceIsUsed: t.isExact && t.nonce < sender.nonce,
    isFenced: sender.fenced || sender.rekeyed,
    ends: endOf(t, sender),
  };
  return {
    outcome,
    subject: { naming, isTagged: isFencedOff(t), mayHideRef: mayHideRef.has(outcome), isClose: t.isClose },
    memo: t.memo,
    hasTerms: (other) => other.hasTermsOf(t),
    evidence: evidence ?? {},
  };
}

const DOUBTS: Record<Doubt, (userId?: string) => string> = {
  fenced: () => FENCED,
  keys_changed: () => KEYS_CHANGED,
  terms_unknown: (id) =>
    `its ref was paid by ${id}, and is not paid again; but no gateway gives that transfer, whose terms may differ`,
  other_fee: (id) =>
    `its nonce was used by ${id}, which differs only in its fee; neither has a tag, so only the sender knows whether they are one payment`,
};

/** Gives the outcome the verdict on what has been gathered so far. */
export function settle(inquiry: Inquiry<Partial<Outcome>>): void {
  const { outcome, subject, hasTerms, memo, evidence, refUser, nonceUser } = inquiry;
  const user = refUser ?? nonceUser;
  const isItself = user?.id === outcome.id;
  const verdict = judge(subject, {
    ...evidence,
    refUser: refUser && {
      ...judgedBy(refUser, hasTerms),
      isItself,
      ...(closesAnother(refUser.transfer, memo) && { isClose: false }),
    },
    nonceUser: nonceUser && { ...compared(nonceUser, outcome.transfer!), isItself },
  });
  if (verdict.do === "paid") confirmBy(outcome, user!);
  else if (verdict.do === "rejected")
    Object.assign(outcome, { status: "rejected", reason: verdict.reason }, refUser && { rival: refUser.id });
  else if (verdict.reason) outcome.reason = DOUBTS[verdict.reason](user?.id);
}

const compared = ({ transfer: t, precedesRefs, followsRef }: NonNullable<Inquiry["nonceUser"]>, mine: Transfer) => ({
  sameTerms: mine.isSamePayment(t),
  differsInFee: !t.ref && mine.equalButForFee(t),
  beforeFence: isFencedOff(t) || precedesRefs,
  afterFence: !!t.ref || t.isRow || followsRef,
});

function confirmBy(outcome: Partial<Outcome>, { id, transfer, height, blockHash, timeMs, receipt }: Use): void {
  Object.assign(outcome, { id, status: "confirmed", reason: undefined, height, blockHash, timeMs });
  outcome.transfer = transfer ?? outcome.transfer;
  if (receipt) confirm(outcome as Outcome, receipt);
}
