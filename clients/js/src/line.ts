// Calls that wait in the client, in order, for one of a few places.
import { AWAY_AFTER, type Budget } from "./budget.js";
import { kinds, type Reply, type Request } from "./request.js";
import { mayWrite } from "./sql.js";

// A BEGIN that waits for the write lock at a node holds a connection there. Thousands of them, as after a burst or an
// outage, would leave none to the transactions that they wait for. So only a few go to a database at once, which keep it busy.
export const MAX_BEGINS = 4;

export const takesLock = ({ kind, steps }: Request): boolean =>
  kind === kinds.begin && steps.some((s) => mayWrite(s) || (s.verb === "begin" && /IMMEDIATE/i.test(s.sql)));

export class Line {
  #taken = 0;
  /** By consecutive numbers, from #first. */
  readonly #waiting = new Map<number, () => void>();
  #first = 0;
  /** When a call was last served while others waited, and the first since a standstill. */
  #moved = -Infinity;
  #movingSince = -Infinity;

  constructor(
    readonly places: number,
    readonly budget: Budget,
  ) {}

  get isEmpty(): boolean {
    return this.#taken === 0;
  }

  /** Returns nothing if a place is free, and else the call's turn, which says whether it is to give up. Either way it must leave. */
  enter(): Promise<boolean> | undefined {
    if (this.#taken < this.places) return void this.#taken++;
    const entered = performance.now();
    this.budget.count(1, 0);
    return new Promise((resolve) => this.#waiting.set(this.#first + this.#waiting.size, () => resolve(this.#wasTooLong(entered))));
  }

  /** Takes the call's reply, if it was sent. */
  leave(reply?: Reply): void {
    const next = this.#waiting.get(this.#first);
    if (next === undefined) return void this.#taken--;
    this.#waiting.delete(this.#first++);
    if (reply !== undefined && (reply.failure?.code.startsWith("SQL") ?? true)) {
      const now = performance.now();
      if (now - this.#moved > AWAY_AFTER) this.#movingSince = now;
      this.#moved = now;
      this.budget.count(0, 1);
    }
    next();
  }

  /** A line that stands still waits for a long transaction, or for a leader, which is no overload. */
  #wasTooLong(entered: number): boolean {
    const now = performance.now();
    return now - this.#moved <= AWAY_AFTER && this.budget.isTooLong(now - Math.max(entered, this.#movingSince));
  }
}
