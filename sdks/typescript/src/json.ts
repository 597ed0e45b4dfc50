/** JSON that keeps 64-bit integers, which `JSON.parse` rounds. */

import { randomUUID } from "node:crypto";

import { isInteger, parse } from "lossless-json";

/** Marks the strings that stand for a `bigint`, because Node.js 20 has no `JSON.rawJSON`. */
const BIGINT_MARKER = randomUUID();
const MARKED_BIGINT = new RegExp(`"${BIGINT_MARKER}(-?\\d+)"`, "g");

function parseNumber(text: string): number | bigint {
  const value = Number(text);
  return !Number.isSafeInteger(value) && isInteger(text) ? BigInt(text) : value;
}

export function parseJson(text: string): unknown {
  // The native parser is faster, and exact up to 15 digits.
  if (!/\d{16}/.test(text)) return JSON.parse(text);
  // The log keeps `data` byte for byte, repeated keys included.
  return parse(text, null, { parseNumber, onDuplicateKey: ({ newValue }) => newValue });
}

function replaceNumber(key: string, value: unknown): unknown {
  // `JSON.stringify` would save it as null.
  if (typeof value === "number" && !Number.isFinite(value))
    throw new TypeError(`${JSON.stringify(key)} is ${value}, which JSON cannot represent`);
  // `JSON.stringify` would replace the last digits with zeros. From 1e21 on it writes an exponent, which reads back equal.
  if (typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER && Math.abs(value) < 1e21)
    return BIGINT_MARKER + BigInt(value);
  return typeof value === "bigint" ? BIGINT_MARKER + value : value;
}

export function encodeJson(value: object): string {
  return JSON.stringify(value, replaceNumber).replace(MARKED_BIGINT, "$1");
}
