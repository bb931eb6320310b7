// The PRAGMAs that last as long as a connection. A client has no lasting stream, so it keeps them, and begins each with them.
import { stepOf, type Step } from "./request.js";
import { initialSettings } from "./sql.js";
import { resultSet, type WireResult } from "./values.js";

export class Settings {
  /** Those that the application has changed, as a node has read them back. */
  readonly #values = new Map<string, number>();
  /** Likewise, with those that it has turned back. */
  #touched: Map<string, number> | undefined;

  /** Returns the steps that give them to a new stream. They are the same in every process that has the same settings. */
  steps(keysOff = false): Step[] {
    const values = keysOff ? new Map([...this.#values, ["foreign_keys", 0]]) : this.#values;
    return values.size === 0 ? [] : [...values].map(([name, value]) => `PRAGMA ${name} = ${value}`).sort().map(stepOf);
  }

  /** Follows each step that changes one with another that reads it. */
  static withReadBacks(steps: Step[]): Step[] {
    return steps.some((s) => s.setting) ? steps.flatMap((s) => (s.setting ? [s, stepOf(`PRAGMA ${s.setting}`)] : s)) : steps;
  }

  /** Takes the results of such steps, and returns those that are no read-back. */
  note(steps: Step[], results: WireResult[]): WireResult[] {
    return results.filter((result, i) => {
      const name = steps[i - 1]?.setting;
      if (name === undefined) return true;
      this.#set(name, Number(resultSet(result, { intMode: "number" }).rows[0]?.[0]));
      return false;
    });
  }

  /** Takes those that a transaction has left, once it has committed. */
  adopt(other: Settings): void {
    for (const [name, value] of other.#touched ?? []) this.#set(name, value);
  }

  #set(name: string, value: number): void {
    (this.#touched ??= new Map()).set(name, value);
    if (value === initialSettings.get(name)) this.#values.delete(name);
    else this.#values.set(name, value);
  }

  clear(): void {
    this.#values.clear();
  }
}

/** For a step within a transaction, where SQLite ignores this one. */
export const exceptForeignKeys = (s: Step): Step => (s.setting === "foreign_keys" ? { ...s, setting: undefined } : s);
