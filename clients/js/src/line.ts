// Calls that wait in the client, in order, for one of a few places.
import { AWAY_AFTER, MAX_HOLD, SECONDS_TO_SPEND, SPENT_FOR, type Budget, type Hold } from "./budget.js";
import { kinds, type Reply, type Request } from "./request.js";
import { mayWrite } from "./sql.js";

// A BEGIN that waits for the write lock at a node holds a connection there. Thousands of them, as after a burst or an
// outage, would leave none to the transactions that they wait for. So only a few go to a database at once, which keep it busy.
export const MAX_BEGINS = 4;

export const takesLock = ({ kind, steps }: Request): boolean =>
  kind === kinds.begin && steps.some((s) => mayWrite(s) || (s.verb === "begin" && /IMMEDIATE/i.test(s.sql)));

/** When a call got its place, which it must leave, or undefined if it is to give up. */
export type Place = number | undefined;

export class Line {
  #taken = 0;
  /** By consecutive numbers, from #first. */
  readonly #waiting = new Map<number, { entered: number; hold: Hold; resolve: (place: Place) => void }>();
  #first = 0;
  /** When a call was last served while others waited, and the first since a standstill. */
  #moved = -Infinity;
  #movingSince = -Infinity;
  /** For how long the last few have had their places. */
  #each = 0;
  /** Its length when it last grew, when that was, and in how many seconds it has. */
  #longest = 0;
  #grew = -Infinity;
  #growths = 0;

  constructor(
    readonly places: number,
    readonly budget: Budget,
    readonly database: string,
  ) {}

  get isEmpty(): boolean {
    return this.#taken === 0;
  }

  /** A line that stands still waits for a long transaction, or for a leader, which is no overload. One of fixed workers grows only once. */
  #isTooLong(now: number, wait: number, hold: Hold): boolean {
    return now - this.#moved <= AWAY_AFTER && this.#growths >= SECONDS_TO_SPEND && wait > MAX_HOLD && this.budget.isExceededBy(hold);
  }

  /** Takes that of the line with a newcomer. */
  #noteLength(length: number, now: number, hold: Hold): void {
    if (length === 1) [this.#longest, this.#growths] = [0, 0];
    else if (now - this.#grew > SPENT_FOR && !this.budget.isExceededBy(hold)) this.#growths = 0;
    if (length > this.#longest * 1.125 && now - this.#grew >= 1000) [this.#longest, this.#grew, this.#growths] = [length, now, this.#growths + 1];
  }

  enter(now: number): Place | Promise<Place> {
    if (this.#taken < this.places) {
      this.#taken++;
      return now;
    }
    const hold = this.budget.noteHeldUp(this.budget.isFailing(this.database));
    this.#noteLength(this.#waiting.size + 1, now, hold);
    const expected = (this.#each * (this.#waiting.size + 1)) / this.places;
    if (this.#isTooLong(now, 2 * expected, hold)) return undefined; // so that few give up later
    return new Promise((resolve) => this.#waiting.set(this.#first + this.#waiting.size, { entered: now, hold, resolve }));
  }

  /** Takes the call's reply, if it was sent. */
  leave(place: Place, reply?: Reply): void {
    if (place === undefined) return;
    if (this.#waiting.size === 0) return void this.#taken--;
    const now = performance.now();
    if (reply !== undefined && (reply.failure?.code.startsWith("SQL") ?? true)) {
      if (now - this.#moved > AWAY_AFTER) [this.#movingSince, this.#each] = [now, 0];
      [this.#moved, this.#each] = [now, (3 * this.#each + now - Math.max(place, this.#movingSince)) / 4];
      this.budget.overload.count(0, 1);
    }
    for (let next; (next = this.#waiting.get(this.#first)) !== undefined; next.resolve(undefined)) {
      this.#waiting.delete(this.#first++);
      if (!this.#isTooLong(now, now - Math.max(next.entered, this.#movingSince), next.hold)) return next.resolve(now);
    }
    this.#taken--;
  }
}
