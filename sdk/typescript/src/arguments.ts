/** Checks the arguments of a call, because JavaScript callers have no compiler, and JSON would convert a wrong type. */

import { RefusedError } from "./errors.js";

const MAX_NAME_BYTES = 255;

const TYPE_CHECKS = {
  "a string": (value: unknown) => typeof value === "string",
  "a boolean": (value: unknown) => typeof value === "boolean",
  "a number": (value: unknown) => typeof value === "number",
  "a non-negative number": (value: unknown) => typeof value === "number" && value >= 0,
  "a function": (value: unknown) => typeof value === "function",
  "an integer": Number.isSafeInteger,
  "an integer or latest": (value: unknown) => value === "latest" || Number.isSafeInteger(value),
  "an integer or null": (value: unknown) => value === null || Number.isSafeInteger(value),
  "an array of strings": (value: unknown) => Array.isArray(value) && value.every((item) => typeof item === "string"),
  "an object": (value: unknown) => typeof value === "object" && value !== null && !Array.isArray(value),
};

export type TypeName = keyof typeof TYPE_CHECKS;
/** The type of each option of a method. */
export type OptionTypes<Options> = Record<Exclude<keyof Options, "timeoutMs">, TypeName>;

/** Returns `value`, or throws a `TypeError`. */
export function checkType<T>(name: string, value: T, typeName: TypeName): T {
  if (TYPE_CHECKS[typeName](value)) return value;
  throw new TypeError(`${name} must be ${typeName}, got ${value === null ? "null" : typeof value}`);
}

/** Checks `options`, and returns those that are set, except `timeoutMs`, under their names in a request. */
export function convertOptions<Options extends object>(options: Options, types: OptionTypes<Options>): object {
  const allTypes: Record<string, TypeName> = { ...types, timeoutMs: "a number" };
  const fields: Record<string, unknown> = {};
  for (const [name, value] of Object.entries(checkType("options", options, "an object"))) {
    const typeName = allTypes[name];
    if (typeof typeName !== "string") {
      throw new TypeError(`unknown option ${name}; expected one of ${Object.keys(allTypes).join(", ")}`);
    }
    if (value === undefined || (value === null && typeName !== "an integer or null")) continue;
    checkType(name, value, typeName);
    if (name !== "timeoutMs") fields[name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`)] = value;
  }
  return fields;
}

export function convertPayload(payload: Uint8Array | ArrayBuffer | string): Buffer {
  if (ArrayBuffer.isView(payload)) return Buffer.from(payload.buffer, payload.byteOffset, payload.byteLength);
  if (payload instanceof ArrayBuffer) return Buffer.from(payload);
  if (typeof payload === "string") return Buffer.from(payload);
  throw new TypeError(`payload must be a Uint8Array, an ArrayBuffer or a string, got ${typeof payload}`);
}

/** Checks an ack or a cursor, whose frame is written later and has no answer that could refuse it. */
export function checkPosition(group: string, sequence: number): void {
  const byteCount = Buffer.byteLength(checkType("group", group, "a string"));
  if (byteCount === 0 || byteCount > MAX_NAME_BYTES || !group.isWellFormed()) {
    const name = JSON.stringify(group.slice(0, 300));
    throw new RefusedError("invalid_request", `group must be 1 to ${MAX_NAME_BYTES} bytes of UTF-8, got ${name}`);
  }
  if (!Number.isSafeInteger(sequence) || sequence < 0) {
    throw new RefusedError("invalid_request", `sequence must be a non-negative integer, got ${sequence}`);
  }
}
