// Retries must not keep a cluster overloaded once the cause has gone. clients/go/budget.go states the rule, which all clients follow.
import type { Failure } from "./errors.js";

const MAX_PAUSE = 400;
// It bounds the doubling, and not what a node asks for.
const MAX_OVERLOAD_PAUSE = 2000;
// So many seconds of piling up spend the budget. It stays so for SPENT_FOR, in which the nodes return from an outage.
export const SECONDS_TO_SPEND = 4;
export const SPENT_FOR = 15_000;
// After so long it lapses, to see whether calls still pile up. Fixed workers that give up and return look as if they did.
const MAX_SPENT = 60_000;
// How long overload may hold a call meanwhile.
const MAX_HOLD = 3000;
// How many successes a database can save up. Without any, it gets a repeat every OVERLOAD_GAP.
const MAX_CREDIT = 10;
const OVERLOAD_GAP = 1000;
// A database counts as away after longer than any failover. Its repeats are then AWAY_GAP apart, and any attempt
// waits up to ASKING_GAP for the last, which may hold a connection to a node that is well.
export const AWAY_AFTER = 3000;
const AWAY_GAP = 100;
const ASKING_GAP = 1000;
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

/** That of one database's reads, or of its other calls, which a full disk or a lock can stop by themselves. */
export class Pace {
  #credit = 0;
  /** When a repeat after overload last went. */
  #rationed = -Infinity;
  /** Undefined if its leader has answered the last attempt. */
  #failingSince: number | undefined;
  /** When one last began or failed since then, how many have begun, and whether the last of them is under way. */
  #asked = 0;
  #turn = 0;
  #isAsking = false;

  noteServed(): void {
    [this.#credit, this.#failingSince] = [Math.min(this.#credit + 1, MAX_CREDIT), undefined];
  }

  noteFailed(turn: number, isOverload: boolean): void {
    this.#asked = performance.now();
    this.#isAsking &&= turn !== this.#turn;
    this.#failingSince = isOverload ? undefined : (this.#failingSince ?? this.#asked);
  }

  /** Returns undefined if an attempt must wait, since the database is away. */
  takeTurn(isRepeat: boolean): number | undefined {
    if (this.#failingSince === undefined) return 0;
    const now = performance.now();
    const gap = this.#isAsking ? ASKING_GAP : isRepeat ? AWAY_GAP : 0;
    if (now - this.#asked > AWAY_AFTER) this.#failingSince = undefined; // nobody has asked, so nothing is known
    else if (now - this.#failingSince >= AWAY_AFTER && now - this.#asked < gap) return undefined;
    [this.#asked, this.#isAsking] = [now, true];
    return ++this.#turn;
  }

  /** Reports whether a repeat after overload may go now, while the budget is spent. */
  takeRation(): boolean {
    if (this.#credit === 0 && performance.now() - this.#rationed < OVERLOAD_GAP) return false;
    [this.#credit, this.#rationed] = [Math.max(this.#credit - 1, 0), performance.now()];
    return true;
  }
}

/** One cluster's. It counts the calls that are held up, by a failure or in a line, and those of them that are then served. */
export class Budget {
  /** When the counts began. */
  #second = -Infinity;
  #heldUp = 0;
  #served = 0;
  /** For so many seconds on end. */
  #pilingUp = 0;
  #spentSince = 0;
  #spentUntil = -Infinity;
  /** Of the databases that have had a failure: of their reads, and of their other calls. */
  readonly paces = new Map<string, [Pace, Pace]>();

  count(heldUp: number, served: number): void {
    const now = performance.now();
    if (now - this.#second >= 1000) {
      this.#pilingUp = this.#heldUp > 1 + this.#served * 1.5 ? this.#pilingUp + 1 : 0;
      if (now >= this.#spentUntil) this.#spentSince = now;
      if (now - this.#spentSince >= MAX_SPENT) [this.#pilingUp, this.#spentUntil] = [0, now];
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
}
