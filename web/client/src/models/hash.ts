import { createXXHash128 } from "hash-wasm";

const hasher = await createXXHash128();
const encoder = new TextEncoder();

/** A state's hash as the sum of its parts' hashes, so an edit rehashes only what it changes. */
export class Sum {
  static readonly ZERO = new Sum(0n, 0n);

  readonly high: bigint;
  readonly low: bigint;

  constructor(high: bigint, low: bigint) {
    this.high = BigInt.asUintN(64, high);
    this.low = BigInt.asUintN(64, low);
  }

  plus(part: Sum): Sum {
    return new Sum(this.high + part.high, this.low + part.low);
  }

  minus(part: Sum): Sum {
    return new Sum(this.high - part.high, this.low - part.low);
  }

  toString(): string {
    return this.high.toString(16).padStart(16, "0") + this.low.toString(16).padStart(16, "0");
  }
}

let bytes = new Uint8Array(1_024);
let view = new DataView(bytes.buffer);

/** XXH3-128 of the fields in a row, each encoded as docs/hashes.md says. */
export function hashOf(...fields: readonly (string | number | bigint)[]): Sum {
  let size = 0;
  for (const field of fields) {
    reserve(size + 8 + (typeof field === "string" ? 3 * field.length : 0));
    if (typeof field === "string") {
      const { written } = encoder.encodeInto(field, bytes.subarray(size + 8));
      view.setBigInt64(size, BigInt(written), true);
      size += written;
    } else {
      view.setBigInt64(size, BigInt(field), true);
    }
    size += 8;
  }
  const digest = hasher.init().update(bytes.subarray(0, size)).digest("binary");
  const halves = new DataView(digest.buffer, digest.byteOffset);
  return new Sum(halves.getBigUint64(0), halves.getBigUint64(8));
}

function reserve(size: number): void {
  if (size <= bytes.length) return;
  const larger = new Uint8Array(2 * size);
  larger.set(bytes);
  bytes = larger;
  view = new DataView(larger.buffer);
}
