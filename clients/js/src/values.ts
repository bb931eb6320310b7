// Hrana's JSON for arguments and rows. They mean what they do in @libsql/client.
import { isArrayBuffer, isDate, isUint8Array } from "node:util/types"; // instanceof fails for those of another realm
import type { InArgs, InValue, IntMode, ResultSet, Row, Value } from "@libsql/client";
import { ResultSetImpl } from "@libsql/core/util";

type WireValue =
  | { type: "null" }
  | { type: "integer" | "text"; value: string }
  | { type: "float"; value: number }
  | { type: "blob"; base64: string };
export type WireRow = WireValue[];
export type WireColumn = { name: string | null; decltype: string | null };

export interface WireResult {
  cols: WireColumn[];
  rows: WireRow[];
  affected_row_count: number;
  last_insert_rowid: string | null;
  /** With those of triggers. */
  rows_written?: number;
}

function encodeValue(value: InValue | object): string {
  switch (typeof value) {
    case "string":
      if (!value.isWellFormed()) throw new RangeError("A string with half of a character cannot be stored as text");
      return `{"type":"text","value":${JSON.stringify(value)}}`;
    case "number":
      if (!Number.isFinite(value)) throw new RangeError("Only finite numbers (not Infinity or NaN) can be passed as arguments");
      return `{"type":"float","value":${Object.is(value, -0) ? "-0.0" : value}}`;
    case "bigint":
      if (BigInt.asIntN(64, value) !== value) throw new RangeError("This bigint is too large for a 64-bit integer");
      return `{"type":"integer","value":"${value}"}`;
    case "boolean":
      return encodeValue(value ? 1n : 0n);
    case "object":
      if (value === null) return `{"type":"null"}`;
      if (isDate(value)) return encodeValue(value.valueOf());
      if (isArrayBuffer(value)) return encodeValue(new Uint8Array(value));
      if (isUint8Array(value)) {
        return `{"type":"blob","base64":"${Buffer.from(value.buffer, value.byteOffset, value.length).toString("base64")}"}`;
      }
      throw new TypeError(`${Object.prototype.toString.call(value)} cannot be stored as it is; pass text, as from JSON.stringify(), or a Uint8Array`);
    default:
      throw new TypeError(`Unsupported type of value: ${typeof value}`);
  }
}

/** Returns the fields of a statement that has these arguments, each after a comma. */
export function encodeArgs(args: InArgs | undefined): string {
  if (!args) return "";
  if (Array.isArray(args)) return `,"args":[${Array.from(args, encodeValue).join()}]`;
  const named = Object.entries(args).map(([name, value]) => `{"name":${JSON.stringify(name)},"value":${encodeValue(value)}}`);
  return `,"named_args":[${named.join()}]`;
}

function decodeValue(value: WireValue, intMode: IntMode | undefined): Value {
  switch (value.type) {
    case "null":
      return null;
    case "text":
    case "float":
      return value.value;
    case "blob":
      return new Uint8Array(Buffer.from(value.base64, "base64")).buffer; // a copy, since a Buffer may share its memory
    case "integer":
      return decodeInteger(value.value, intMode);
  }
}

function decodeInteger(digits: string, intMode: IntMode | undefined): Value {
  if (intMode === "string") return digits;
  if (intMode === "bigint") return BigInt(digits);
  const number = Number(digits);
  if (Number.isSafeInteger(number)) return number;
  if (intMode === "number") throw new RangeError("Received an integer that is too large for a JavaScript number");
  return BigInt(digits);
}

const readsLength = new Set(["from", ...Object.getOwnPropertyNames(Array.prototype).filter((name) => !(name in Object))]);

/** Drizzle slices a row as an array, and Kysely reads it by name. Only the caller tells which `length` is meant. */
function isReadAsArray(getter: Function): boolean {
  const { prepareStackTrace, stackTraceLimit } = Error;
  const trace: { stack?: NodeJS.CallSite[] } = {};
  Object.assign(Error, { prepareStackTrace: (_: Error, sites: NodeJS.CallSite[]) => sites, stackTraceLimit: 1 });
  Error.captureStackTrace(trace, getter);
  const caller = trace.stack?.[0];
  Object.assign(Error, { prepareStackTrace, stackTraceLimit });
  return caller !== undefined && !caller.getFileName() && readsLength.has(caller.getFunctionName() ?? "");
}

function defineLengthColumn(row: Row, value: Value, count: number): void {
  const get = (): Value => (isReadAsArray(get) ? count : value);
  const set = (changed: Value): void => {
    value = changed;
  };
  Object.defineProperty(row, "length", { get, set, enumerable: true });
}

/** How a client gives its rows. */
export interface Decoding {
  intMode: IntMode | undefined;
  /** Prisma reads rows only by index, up to their `length`. */
  ofPrisma?: boolean;
}

/** A row has its values by name, and unlisted by index too. The first column with a name gets it. */
export function rowDecoder(cols: WireColumn[], { intMode, ofPrisma }: Decoding): (wire: WireRow) => Row {
  const taken = new Set(ofPrisma ? ["length"] : []);
  const names = cols.map(({ name }, i) => {
    const isEarlierIndex = name !== null && String(Number(name)) === name && Number(name) <= i;
    return name === null || isEarlierIndex || taken.has(name) ? undefined : (taken.add(name), name);
  });
  const length = names.includes("length") ? undefined : { value: cols.length };
  return (wire) => {
    const row = (length ? Object.defineProperty({}, "length", length) : {}) as Row;
    for (let i = 0; i < wire.length; i++) {
      const value = decodeValue(wire[i]!, intMode);
      const name = names[i];
      Object.defineProperty(row, i, { value });
      if (name === "__proto__") Object.defineProperty(row, name, { value, enumerable: true, configurable: true, writable: true });
      else if (name === "length") defineLengthColumn(row, value, cols.length);
      else if (name !== undefined) row[name] = value;
    }
    return row;
  };
}

export function resultSet(wire: WireResult, decoding: Decoding): ResultSet {
  const rows = wire.rows.length === 0 ? [] : wire.rows.map(rowDecoder(wire.cols, decoding));
  const rowid = wire.last_insert_rowid === null ? undefined : BigInt(wire.last_insert_rowid);
  return new ResultSetImpl(wire.cols.map((c) => c.name ?? ""), wire.cols.map((c) => c.decltype ?? ""), rows, wire.affected_row_count, rowid);
}
