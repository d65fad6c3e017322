// The one place where proof becomes an outcome.

/** Where a ref came from, and so what is known of its past. */
export type Naming =
  | "named" // a text of the caller's, which any machine may have ordered at any time
  | "minted" // a text from `newRef`, which no transfer before the checkpoint in that text can have
  | "unnamed"; // random, so that nobody can order it again

/** The memos of closes, each of which is the reason of a rejection. */
export const REASONS = ["cancelled", "expired", "nonce_used", "insufficient_funds", "refused"];
/** The reason of an order whose ref has paid other terms. */
export const REUSED = "ref_reused";

/** The payment that a verdict is about. */
export interface Subject {
  /** Absent if it has no ref. */
  naming?: Naming;
  /** Its sender's fence refuses it. */
  isTagged?: boolean;
  /** An earlier release may have signed it for a ref, which only that release's store knows. */
  mayHideRef?: boolean;
  isClose?: boolean;
  /** Its wallet has signed nothing that could pay it, and never will. */
  isUnsigned?: boolean;
}

/** A confirmed transfer that has a subject's ref or nonce, or that an old store has for its ref. */
export interface Use {
  isItself?: boolean;
  /** It is the same payment, signed anew. */
  sameTerms?: boolean;
  /** Only its id is known. */
  isUnseen?: boolean;
  differsInFee?: boolean;
  /** It paid nothing, and its memo says why. */
  isClose?: boolean;
  memo?: string;
  /** Neither is true if it is not known which came first. */
  beforeFence?: boolean;
  afterFence?: boolean;
}

/** What receipts and a proof of the sender show of a subject. Nothing that a gateway merely says may go in it. */
export interface Evidence {
  refUser?: Use;
  nonceUser?: Use;
  /** Neither is true unless the subject needs its exact nonce. */
  nonceIsFree?: boolean;
  nonceIsUsed?: boolean;
  isFenced?: boolean;
  /** Why no block after the proof can have the subject, if none can. */
  ends?: "expired" | "keys_changed";
  /**
   * There is a receipt for all that the sender has sent from before the subject up to the proof. So its ref is unused unless
   * there is a `refUser`, and a used nonce with no `nonceUser` went to a transfer that has a ref.
   */
  isWhole?: boolean;
}

/** Why a payment stays pending, though something is proven of it. */
export type Doubt =
  | "fenced" // these two have ended its transfer, but a named ref may still pay it
  | "keys_changed"
  | "terms_unknown" // its ref has paid a transfer that nobody can show
  | "other_fee"; // it has no ref or tag, and its nonce was used by a transfer that differs only in its fee

export type Decided = { do: "paid" } | { do: "rejected"; reason: string };
export type Verdict = Decided | { do: "wait"; reason?: Doubt };

const PAID = { do: "paid" } as const;
const rejected = (reason: string): Decided => ({ do: "rejected", reason });

/** Every call of a wallet or a client gets its rejections here. */
export function judge(subject: Subject, evidence: Evidence): Verdict {
  const { refUser, nonceUser, nonceIsFree, nonceIsUsed, isFenced, ends, isWhole } = evidence;
  if (refUser) return judgeByRef(subject, refUser);
  // Any machine may order it again, so only its user decides it.
  if (subject.naming === "named" || subject.naming === "minted")
    return ends === "keys_changed" ? { do: "wait", reason: ends } : { do: "wait" };
  if (nonceUser?.isItself || nonceUser?.sameTerms) return PAID;
  if (nonceUser?.differsInFee) return { do: "wait", reason: "other_fee" };
  if (nonceUser) return judgeLostNonce(subject, nonceUser, isFenced);
  if (nonceIsUsed && isWhole) return judgeLostNonce(subject, { afterFence: true }, true);
  if (nonceIsFree && isFenced && subject.isTagged) return judgeFenced(subject);
  if (ends && (nonceIsFree || isWhole)) return rejected(ends);
  return subject.isUnsigned ? rejected("not_sent") : { do: "wait" };
}

function judgeByRef(subject: Subject, { isItself, isUnseen, isClose, memo = "", sameTerms }: Use): Verdict {
  if (isItself) return PAID;
  if (subject.isClose) return rejected("ref_used");
  if (isUnseen) return { do: "wait", reason: "terms_unknown" };
  if (isClose) return rejected(REASONS.includes(memo) ? memo : "cancelled");
  return sameTerms ? PAID : rejected(REUSED);
}

/** Is for a transfer whose nonce another has used. If the fence came first, that is what ended a tagged one. */
function judgeLostNonce(subject: Subject, { beforeFence, afterFence }: Use, isFenced?: boolean): Verdict {
  const mayBeFenced = afterFence || (subject.mayHideRef && isFenced && !beforeFence);
  return subject.isTagged && mayBeFenced ? judgeFenced(subject) : rejected("nonce_used");
}

/** Is for a transfer that the fence has ended. A wallet then signs anew for its ref, if it had one. */
const judgeFenced = ({ mayHideRef }: Subject): Verdict =>
  mayHideRef ? { do: "wait", reason: "fenced" } : rejected("fenced");
