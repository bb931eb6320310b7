// A BEGIN that waits for the write lock at a node holds a connection there. Thousands of them, as after a burst or an
// outage, would leave none to the transactions that they wait for. So only a few go to a database at once, which keep
// it busy, and the rest wait here in order.
import { kinds, type Request } from "./request.js";
import { mayWrite } from "./sql.js";

const MAX_BEGINS = 4;

export const takesLock = ({ kind, steps }: Request): boolean =>
  kind === kinds.begin && steps.some((s) => mayWrite(s) || (s.verb === "begin" && /IMMEDIATE/i.test(s.sql)));

export interface Place {
  /** Resolves once the call may be sent. */
  turn: Promise<void>;
  /** Must be called once, whether or not its turn has come. */
  leave(): void;
}

/** The lines of one cluster's databases. */
export class Lines {
  /** Each set is in the order of arrival. Its first MAX_BEGINS have their turn. */
  readonly #lines = new Map<string, Set<() => void>>();

  enter(database: string): Place {
    const line = this.#lines.get(database) ?? new Set();
    this.#lines.set(database, line);
    let admit = (): void => {};
    const turn = new Promise<void>((resolve) => line.add((admit = resolve)));
    if (line.size <= MAX_BEGINS) admit();
    const leave = (): void => {
      line.delete(admit);
      if (line.size === 0) this.#lines.delete(database);
      let admitted = 0;
      for (const next of line) {
        if (admitted++ === MAX_BEGINS) break;
        next();
      }
    };
    return { turn, leave };
  }
}
