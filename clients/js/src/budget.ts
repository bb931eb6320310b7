// Retries must not keep a cluster overloaded once the cause has gone. clients/go/budget.go states the rule, which all clients follow.
import type { Failure } from "./errors.js";

const MAX_PAUSE = 400;
// It bounds the doubling, and not what a node asks for.
const MAX_OVERLOAD_PAUSE = 2000;
// So many seconds of piling up spend the budget. It stays so for SPENT_FOR, in which the nodes return from an outage.
const SECONDS_TO_SPEND = 4;
const SPENT_FOR = 15_000;
// How long overload may hold a call meanwhile.
const MAX_HOLD = 3000;
// How many successes a database can save up. Without any, it gets a repeat every OVERLOAD_GAP.
const MAX_CREDIT = 10;
const OVERLOAD_GAP = 1000;
// A database counts as away after longer than any failover, and then gets a repeat every AWAY_GAP.
export const AWAY_AFTER = 3000;
const AWAY_GAP = 100;
/** After a refusal for overload, another node would only pass the call on. Yet one attempt in so many goes there, since the node may have lost its cluster. */
export const ELSEWHERE_EVERY = 3;
/** A larger body waits for a node's consent, if that is likely to refuse it. */
export const LARGE_BODY = 256 << 10;

/** Returns how long to wait after so many failures. */
export const pause = (failures: number): number => (Math.min(2 ** (failures + 1), MAX_PAUSE) * (1 + Math.random())) / 2;

/** Returns how long to wait for the nth time, if a node has asked for so long. */
export const overloadPause = (asked: number, n: number): number =>
  Math.max(asked, Math.min(asked * 2 ** (n - 1), MAX_OVERLOAD_PAUSE)) * (0.5 + Math.random());

/** Takes the header Flotilla-Wait, and returns 0 unless the answer is a refusal for overload. A node of release 0.2 marks none. */
export const askedWait = (header: string | undefined): number => (header !== undefined && /^\d+$/.test(header) ? Math.min(Number(header), 65_535) : 0);

/** It is not retryable, or `retry` would go on in the call's place. */
export const overBudget = (why: string): Failure => ({
  code: "NOT_APPLIED", outcome: "not_applied", retryable: false,
  message: `gave up early, since calls come faster than the cluster serves them: ${why}`,
});

/** That of one database's repeats. */
interface Pace {
  credit: number;
  /** Undefined if the last attempt was served. */
  failingSince: number | undefined;
  repeated: number;
}

/** One cluster's. It counts the calls that are held up, by a failure or in a line, and those of them that are then served. */
export class Budget {
  /** When the counts began. */
  #second = -Infinity;
  #heldUp = 0;
  #served = 0;
  /** For so many seconds on end. */
  #pilingUp = 0;
  #spentUntil = -Infinity;
  /** Of the databases that have needed one. */
  readonly #paces = new Map<string, Pace>();

  count(heldUp: number, served: number): void {
    const now = performance.now();
    if (now - this.#second >= 1000) {
      this.#pilingUp = this.#heldUp > 1 + this.#served * 1.5 ? this.#pilingUp + 1 : 0;
      if (this.#pilingUp >= SECONDS_TO_SPEND) this.#spentUntil = now + SPENT_FOR;
      [this.#second, this.#heldUp, this.#served] = [now, 0, 0];
    }
    this.#heldUp += heldUp;
    this.#served += served;
  }

  get isSpent(): boolean {
    return performance.now() < this.#spentUntil;
  }

  /** Takes how long overload holds a call. */
  isTooLong(held: number): boolean {
    return held > MAX_HOLD && this.isSpent;
  }

  noteServed(database: string): void {
    const pace = this.#paces.get(database);
    if (pace !== undefined) [pace.credit, pace.failingSince] = [Math.min(pace.credit + 1, MAX_CREDIT), undefined];
  }

  /** Reports whether a repeat may go now. */
  allows(database: string, followsOverload: boolean): boolean {
    const now = performance.now();
    const pace = this.#paces.get(database) ?? { credit: 0, failingSince: now, repeated: -Infinity };
    this.#paces.set(database, pace);
    const isAway = now - (pace.failingSince ??= now) >= AWAY_AFTER;
    const isRationed = followsOverload && this.isSpent;
    if (isRationed && pace.credit > 0) pace.credit--;
    else if (now - pace.repeated < (isRationed ? OVERLOAD_GAP : isAway ? AWAY_GAP : 0)) return false;
    pace.repeated = now;
    return true;
  }
}
