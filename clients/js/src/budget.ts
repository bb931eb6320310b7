// Retries must not keep a cluster overloaded once the cause has gone. clients/go/budget.go states the rule, which all clients follow.
import type { Failure } from "./errors.js";

const MAX_PAUSE = 400;
// It bounds the doubling, and not what a node asks for.
const MAX_OVERLOAD_PAUSE = 2000;
// So many seconds of piling up spend the budget. It stays so for SPENT_FOR, in which the backlog goes.
export const SECONDS_TO_SPEND = 4;
export const SPENT_FOR = 15_000;
// After so long it lapses, to see whether calls still pile up. Fixed workers that give up and return look as if they did.
const MAX_SPENT = 60_000;
// Calls that wait merely for their turn to be sent, as an import's do, spend it only after so many seconds, and with so many seconds of work.
const SECONDS_TO_IMPORT = 15;
const MAX_BACKLOG = 30;
/** How long overload may hold a call that is over budget. */
export const MAX_HOLD = 3000;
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

  get isFailing(): boolean {
    return this.#failingSince !== undefined && performance.now() - this.#asked <= AWAY_AFTER;
  }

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

  /** Reports whether a repeat after overload may go now, for a call that is over budget. */
  takeRation(): boolean {
    if (this.#credit === 0 && performance.now() - this.#rationed < OVERLOAD_GAP) return false;
    [this.#credit, this.#rationed] = [Math.max(this.#credit - 1, 0), performance.now()];
    return true;
  }
}

/** Of the calls that were held up, by a failure or in a line, and of such calls that were served. */
const noCounts = () => ({ seconds: 0, heldUp: 0, served: 0 });

export class Pile {
  /** When the latest counts began. */
  #second = -Infinity;
  #latest = noCounts();
  /** Of the seconds on end in which calls have piled up. */
  #run = noCounts();
  #isPressed = false;
  /** That of the calls which have spent the budget. Far fewer do not keep it so, since they may be just those that gave up. */
  #rate = 0;
  #spentSince = 0;
  #spentUntil = -Infinity;

  /** Reports whether calls pile up. */
  count(heldUp: number, served: number): boolean {
    const now = performance.now();
    if (now - this.#second >= 1000) {
      this.#judge(now);
      [this.#second, this.#latest] = [now, noCounts()];
    }
    this.#latest.heldUp += heldUp;
    this.#latest.served += served;
    return this.#run.seconds >= SECONDS_TO_SPEND;
  }

  /** Takes in the latest second. */
  #judge(now: number): void {
    const [isSpent, { heldUp, served }, run] = [now < this.#spentUntil, this.#latest, this.#run];
    if (!isSpent) [this.#spentSince, this.#rate] = [now, 0];
    if (now - this.#spentSince >= MAX_SPENT) {
      [this.#run, this.#spentUntil] = [noCounts(), now];
    } else if (heldUp <= Math.max(1 + served * 1.5, this.#rate / 2) || now - this.#second > SPENT_FOR) {
      [this.#run, this.#isPressed] = [noCounts(), this.#isPressed && isSpent];
    } else {
      [run.seconds, run.heldUp, run.served] = [run.seconds + 1, run.heldUp + heldUp, run.served + served];
      const mayBeImport = run.seconds < SECONDS_TO_IMPORT || (run.heldUp - run.served) * run.seconds <= MAX_BACKLOG * run.served;
      if (run.seconds < SECONDS_TO_SPEND || (mayBeImport && !this.#isPressed)) return;
      [this.#isPressed, this.#spentUntil] = [true, now + SPENT_FOR];
      if (!isSpent) this.#rate = Math.min(heldUp, run.heldUp / run.seconds);
    }
  }

  /** Notes that a call waits for more than its turn to be sent: an attempt has failed, or it needs the write lock. */
  press(): void {
    this.#isPressed = true;
  }

  get isSpent(): boolean {
    return performance.now() < this.#spentUntil;
  }
}

/** That of a call which is held up: the pile that has counted it, and whether an outage had piled calls up before it. */
export interface Hold {
  pile: Pile;
  isSurplus: boolean;
}

/** One cluster's. It has one pile for the calls that overload holds up, and one for those that an outage does. */
export class Budget {
  readonly overload = new Pile();
  readonly outage = new Pile();
  /** Of the databases that have had a failure: of their reads, and of their other calls. */
  readonly paces = new Map<string, [Pace, Pace]>();

  noteHeldUp(byOutage: boolean): Hold {
    const pile = byOutage ? this.outage : this.overload;
    return { pile, isSurplus: pile.count(1, 0) && byOutage };
  }

  isFailing(database: string): boolean {
    return this.paces.get(database)?.some((pace) => pace.isFailing) ?? false;
  }

  isExceededBy(hold: Hold | undefined): boolean {
    return hold?.isSurplus === true || this.overload.isSpent;
  }
}
