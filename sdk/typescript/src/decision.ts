// What a client does next, and whom it believes. It sees only what kind of reply each gateway gave: it has no clock,
// network or proofs.
//
// The Go package client/internal/decision is the same decision. Both must pass the scripted cases in its testdata.

/**
 * What a call wants. Any goal is met by one good reply. They differ in what ends a call that gets none.
 *
 * - `read` wants something that may not exist. A refusal is only one gateway's opinion, so it counts once every other
 *   has had its chance.
 * - `fetch` wants something that must exist. A refusal counts only if every gateway gives one, and so does a hole.
 * - `search` is `read` in history. A gateway with a hole says so for ever, so that ends the call too.
 * - `absent` wants an account, or else the word of every gateway that can answer that there is none.
 * - `try` wants something that the caller can do without. Each gateway is asked once.
 * - `pay` wants transfers taken. No refusal ends it, since only a proof may say that a payment has failed.
 */
export type Goal = "read" | "fetch" | "search" | "absent" | "try" | "pay";

/** What one reply amounts to. */
export type Kind =
  | "good" // it has passed the caller's check
  | "old" // true, but another gateway may well have a newer one
  | "outdated" // true, but too old to give to the caller
  | "absent" // there is no such account
  | "refused" // the request can never succeed
  | "hole" // the gateway lacks the blocks that the answer depends on
  | "busy" // the gateway may answer soon: it is overloaded, behind or catching up
  | "slow" // it ran out of time, and the next request will get more
  | "failed" // no answer, or a false one
  | "early" // it failed for a reason that has passed, or soon will
  | "fatal"; // it has proven something that no other gateway, and no waiting, could mend

export interface Reply {
  kind: Kind;
  /** The block that an `old` reply is from, or the first block of a `hole`. */
  height?: number;
}

/** One pass over the gateways, in which each is asked in turn. */
export interface Round {
  gateways: number;
  /** So far; at least one. */
  replies: Reply[];
  /** The call has lasted as long as one gateway gets to answer. */
  overdue: boolean;
}

/**
 * `next` goes on to the next gateway. `again` drops the last reply, and asks its gateway once more. `pause` backs off,
 * and begins a new round. `accept` and `fail` end the call with the answer or the error of the reply at a place.
 */
export type Step = { action: "next" | "again" | "pause" } | { action: "accept" | "fail"; reply: number };

export function next(goal: Goal, round: Round): Step {
  const { replies } = round;
  const { kind } = replies.at(-1)!;
  if (kind === "good") return { action: "accept", reply: replies.length - 1 };
  if (kind === "fatal") return { action: "fail", reply: replies.length - 1 };
  if (kind === "early") return { action: "again" };
  if (replies.length < round.gateways) return { action: "next" };
  if (replies.some((reply) => reply.kind === "old")) return { action: "accept", reply: highest(replies, "old") };
  return withoutAnswer(goal, round);
}

/** Judges a whole round in which no reply can be accepted. */
function withoutAnswer(goal: Goal, { replies, overdue }: Round): Step {
  const has = (kind: Kind) => replies.some((reply) => reply.kind === kind);
  const failWith = (kind: Kind): Step => ({ action: "fail", reply: highest(replies, kind) });
  // A gateway that is up may be the honest one, so it gets some time. One that is down may stay so for hours.
  const mayYetAnswer = has("slow") || (has("busy") && !overdue);
  if (goal === "pay") return { action: "pause" };
  if (goal === "try" || replies.every(({ kind }) => kind === "refused"))
    return { action: "fail", reply: replies.length - 1 };
  if ((goal === "read" || goal === "search") && has("refused")) return failWith("refused");
  if (goal === "search" && has("hole") && !has("slow")) return failWith("hole"); // it leaves the most blocks below it
  if (goal === "fetch" && overdue && replies.every(({ kind, height }) => kind === "hole" && height))
    return failWith("hole");
  if (goal === "absent" && has("absent") && !has("outdated") && !mayYetAnswer) return failWith("absent");
  return { action: "pause" };
}

/** The place of the reply of a kind that has the greatest height, and of the last if several have. */
function highest(replies: Reply[], kind: Kind): number {
  let place = -1;
  for (const [i, reply] of replies.entries())
    if (reply.kind === kind && (place < 0 || (reply.height ?? 0) >= (replies[place]!.height ?? 0))) place = i;
  return place;
}
