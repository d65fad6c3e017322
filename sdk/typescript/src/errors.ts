// How a request to a gateway fails.

import type * as api from "./api.js";

/** Bounds how long one gateway's word can keep a client away from it. */
const MAX_RETRY_AFTER_MS = 60_000;

/** A gateway's refusal: an RFC 9457 problem document. */
export class ProblemError extends Error {
  override name = "ProblemError";
  readonly code: api.Problem["code"];
  /** Whether the same request may succeed later. */
  readonly retry: boolean;
  /** With `unavailable`, the blocks that the gateway lacks. */
  readonly hole: api.Problem["hole"];
  /** With `behind`, whether the gateway takes blocks in late, and would answer a read that may wait for them. */
  readonly slow: boolean;
  /** Whether the gateway is cut off from the chain, so that another will probably do better. */
  readonly cutOff: boolean;

  constructor({
    code,
    detail,
    retry,
    hole,
    slow,
    cut_off,
  }: Pick<api.Problem, "code" | "detail" | "retry" | "hole" | "slow" | "cut_off">) {
    super(`${code}: ${detail}`);
    this.code = code;
    this.retry = retry;
    this.hole = hole;
    this.slow = slow === true;
    this.cutOff = cut_off === true;
  }
}

/**
 * A private network has refused a read. That says nothing of what was asked for: the account may have any balance and
 * history, and the transfer may be paid. So it is no `ProblemError`, and never an `UnknownAccountError`.
 */
export class NeedsPassError extends Error {
  override name = "NeedsPassError";
  /** The passes are good, and none of their accounts has a transfer with the id. It may yet come, or be another's. */
  readonly isNotYours: boolean;

  constructor(detail: string, isNotYours = false) {
    super(`the read was refused: ${detail}`);
    this.isNotYours = isNotYours;
  }
}

/** A refusal that is no gateway's, and so probably a proxy's. */
export class StatusError extends Error {
  readonly status: number;

  constructor(url: string, status: number) {
    super(`${url} answered ${status}`);
    this.status = status;
  }
}

/** The HTTP status of a refusal, or 0. */
export function refusedStatus(error: unknown): number {
  if (error instanceof ProblemError && error.code === "too_large") return 413;
  return error instanceof StatusError ? error.status : 0;
}

/** The deadline came before any gateway gave a good answer. `cause` is the last bad one. */
export class UnreachableError extends Error {
  override name = "UnreachableError";
}

/** A reply is over the bounds that protect the client's memory. */
export class TooLargeError extends Error {
  override name = "TooLargeError";
}

/** A reply began, and did not end in time. */
export class SlowReplyError extends Error {
  override name = "SlowReplyError";
}

export const isTimeout = (error: unknown): boolean =>
  error instanceof Error && (error.name === "TimeoutError" || (error.cause as Error)?.name === "TimeoutError");

export const unanswered = (last: unknown) =>
  new UnreachableError(`no gateway gave a good answer in time; the last was ${last ?? "none"}`, { cause: last });

/**
 * Has an error say when to come back. It adds up to a quarter, so that the clients who were refused together do not
 * return together.
 */
const later = <E extends Error>(error: E, afterMs: number): E =>
  Object.assign(error, { retryAt: performance.now() + afterMs * (1 + Math.random() / 4) });

/** When an error says to come back, by `performance.now()`. */
export const retryAt = (error: unknown): number => (error as { retryAt?: number } | undefined)?.retryAt ?? -Infinity;

/** Adds a response's Retry-After, which is in seconds or a date, to its error. */
export function withRetryAfter(error: Error, response: Response): Error {
  const text = response.headers.get("Retry-After") ?? "";
  const afterMs = /^\d+$/.test(text) ? 1000 * Number(text) : Date.parse(text) - Date.now();
  return Number.isNaN(afterMs) ? error : later(error, Math.min(Math.max(afterMs, 0), MAX_RETRY_AFTER_MS));
}

export const overloaded = (afterMs: number) =>
  later(
    new ProblemError({ code: "overloaded", detail: "it has no room for these transfers now", retry: true }),
    afterMs,
  );

export const isRefusal = (error: unknown): error is ProblemError => error instanceof ProblemError && !error.retry;
export const isUnavailable = (error: unknown) => error instanceof ProblemError && error.code === "unavailable";
/** No gateway that answered knows the thing. That proves nothing about a transfer: `Client.check` does. */
export const isNotFound = (error: unknown): boolean => isRefusal(error) && error.code === "not_found";
export const notFound = (detail: string) => new ProblemError({ code: "not_found", detail, retry: false });
export const isBehind = (error: unknown): boolean => error instanceof ProblemError && error.code === "behind";
/**
 * Stands for an answer with no proof from a gateway that has not seen what the client has. That it does not know a
 * thing is then no verdict.
 */
export const lagging = (floor: number) =>
  new ProblemError({ code: "behind", detail: `it has not reached block ${floor}, which has been seen`, retry: true });

/** One gateway's denial of an account. */
export const NO_ACCOUNT = notFound("it knows no such account");

/**
 * What honest gateways give for an account that has never been paid. But no proof shows that an account is absent, so
 * it is only their word, and not a balance of 0.
 */
export class UnknownAccountError extends Error {
  override name = "UnknownAccountError";
  /** The gateways that were down, busy or behind. One of them may know the account. */
  readonly unanswered: string[];

  constructor(unanswered: string[]) {
    super(
      unanswered.length === 0
        ? "no gateway knows the account; it has never been paid, unless they all lie"
        : `no gateway that answered knows the account; there was no current answer from ${unanswered.join(", ")}`,
    );
    this.unanswered = unanswered;
  }
}

/** A proof is true, but too old to be given as the present. */
export class OutdatedError extends Error {
  override name = "OutdatedError";

  constructor(why: string) {
    super(`its proof is out of date: ${why}`);
  }
}

/** A proof is older than the block that another gateway gave in a survey. */
export class OvertakenError extends OutdatedError {}

/** What a check throws for a reply that will do if no gateway has a newer one. */
export class OldAnswer<T> extends Error {
  readonly value: T;
  readonly height: number;

  constructor(value: T, height: number) {
    super(`its answer, from block ${height}, may be old`);
    [this.value, this.height] = [value, height];
  }
}

/** Whether a gateway has no room, and says when to come back. */
export const asksToWait = (error: unknown) =>
  error instanceof ProblemError && error.code === "overloaded" && retryAt(error) > -Infinity;
