// A caller's key, which stands for all of some work: one write, batch or transaction.
//
// Work that commits with it and then writes again is refused. That is recorded in the database under a second key, so
// that no repeat takes the first commit for the whole.
import { createHash } from "node:crypto";
import { call, type Database } from "./call.js";
import { currentKey, currentRun } from "./context.js";
import { refusal, type Failure } from "./errors.js";
import { fitsHeader } from "./http.js";
import { failed, kinds, stepOf, type Reply } from "./request.js";
import { Run } from "./run.js";

const SECOND = "a key names one write, batch or transaction, and this is a second; put both in one";
const AFTER_ROLLBACK = "the transaction that the key names has been rolled back, so no other write can have it; write outside its work";
const AFTER_END = "the work that the key names has ended unfinished, so what it has left running cannot write";
const PARTLY = "an earlier call has committed with this key, and was refused a second write. Look in the database, and use a new key";

export class Key {
  /** Its work has reached a database within its context. */
  used = false;
  committed = false;
  /** Where it has committed, or may have. */
  sentTo: Database | undefined;
  /** Where a transaction with it has changed nothing, and left it free. */
  unspentAt: Database | undefined;
  /** Why nothing more can be written under it. */
  failure: Failure | undefined;
  /** What its work has left running is other work. */
  finished = false;
  /** Its work has returned or thrown. */
  ended = false;
  readonly #outer = currentKey();
  /** The write or the transaction that has it. */
  #holder: { who: object; run: Run | undefined } | undefined;
  #sending: Promise<Reply> | undefined;
  #refusing: Promise<Failure> | undefined;

  constructor(readonly text: string, readonly ofOnce: boolean) {
    if (typeof text !== "string" || text === "" || text.length > 255 || !fitsHeader(text)) {
      throw refusal("SQLITE_MISUSE", "a key must have 1 to 255 printable ASCII characters, and no space at either end");
    }
    if (this.#outer !== undefined) this.#outer.used = true;
  }

  get isFree(): boolean {
    const isHeld = this.#holder !== undefined && this.#holder.run?.refusal === undefined;
    const followsCommit = this.committed || this.#outer?.committed === true;
    const inDoubt = this.ofOnce && this.sentTo !== undefined; // withKey may repeat its write, which the node then compares
    return !isHeld && !followsCommit && !inDoubt && this.failure === undefined;
  }

  take(who: object): void {
    this.#holder = { who, run: currentRun() };
  }

  /** After a rollback, the next write may well be a record of that failure, which a repeat would take for the work. */
  giveBack(who: object, rolledBack = false): void {
    if (this.#holder?.who !== who) return;
    if (rolledBack && this.#holder.run?.refusal === undefined) this.#fail(AFTER_ROLLBACK);
    this.#holder = undefined;
  }

  /** Is `Run.commit` for the call that spends it. */
  commit(database: Database, beganIn: Run | undefined, send: () => Promise<Reply>): Promise<Reply> {
    if (this.failure !== undefined) return Promise.resolve(failed(this.failure));
    const sentBefore = this.sentTo;
    this.sentTo = database;
    return (this.#sending = Run.commit(beganIn, this.text, send).then((reply) => {
      this.committed ||= reply.failure === undefined;
      if (reply.failure?.outcome === "not_applied") this.sentTo = sentBefore;
      return reply;
    }));
  }

  /** Returns the failure of a write that cannot have it. One that still has it can then no longer commit. */
  refuseWrite(): Promise<Failure> {
    return (this.#refusing ??= this.failure ? Promise.resolve(this.failure) : this.#refuseSecond(this.#fail(SECOND)));
  }

  /** Takes a node's word that it has committed, and finds out whether that was all of its work. */
  async noteFound(database: Database, found: Failure): Promise<Failure> {
    const { failure: mark } = await call(database, { kind: kinds.read, steps: [stepOf("SELECT 1")], key: this.#partly, closes: true });
    if (mark === undefined) return (this.failure = found);
    if (mark.outcome === "key_used") return (this.failure = { ...found, message: PARTLY, outcome: "partly_applied" });
    return (this.failure = { ...mark, outcome: "unknown", retryable: false, key: this.text });
  }

  /** Comes as its work ends. A transaction that is still open may go on only if that has returned. */
  async end(returned: boolean): Promise<void> {
    this.ended = true;
    const goesOn = returned && !this.ofOnce && this.#holder !== undefined;
    if (goesOn && !this.committed) return;
    if (this.sentTo === undefined) this.#fail(AFTER_END);
    await this.#sending;
    await this.#refusing;
    this.finished = this.committed && this.failure === undefined;
    if (!this.finished) this.#fail(AFTER_END);
  }

  async #refuseSecond(refused: Failure): Promise<Failure> {
    const spent = this.#outer?.committed ? this.#outer : this;
    await spent.#sending;
    if (spent.sentTo === undefined) return refused;
    const steps = [stepOf("BEGIN IMMEDIATE"), stepOf("COMMIT")];
    const { failure: mark } = await call(spent.sentTo, { kind: kinds.write, steps, key: spent.#partly, closes: true });
    const isMarked = mark === undefined || mark.outcome === "key_used";
    const message = isMarked ? SECOND : `${SECOND}. A repeat may take the first for all of the work, since this was not recorded: ${mark.message}`;
    return (this.failure = spent.failure = { ...refused, message, outcome: spent.committed ? "partly_applied" : "unknown" });
  }

  #fail(message: string): Failure {
    return (this.failure ??= { code: "SQLITE_MISUSE", message, outcome: "not_applied", retryable: false, key: this.text });
  }

  /** Is the same in all clients. */
  get #partly(): string {
    return `partly-${createHash("sha256").update(this.text).digest("hex")}`;
  }
}

/** Reports whether this is the work of `once`, which has yet to begin its transaction. */
export function awaitsTransaction(): boolean {
  const key = currentKey();
  return key !== undefined && key.ofOnce && key.isFree;
}
