/** The hash of a JSON document, as docs/hashes.md defines it. */

import { hashOf, Sum } from "../hash.ts";
import { isArray, type Json, type JsonArray, type JsonObject } from "./patch.ts";

const WIDE = 128;
const P = 2n ** 61n - 1n;
const B = 0x13c6ef372fe94f82n;

/** Each container's cached digest, so that a change need not rehash its other children. */
const digests = new WeakMap<JsonArray | JsonObject, ArrayDigest | ObjectDigest>();
const double = new DataView(new ArrayBuffer(8));

export function hashOfValue(value: Json): Sum {
  if (typeof value === "string") return hashOf("string", value);
  if (typeof value === "number") {
    double.setFloat64(0, value === 0 ? 0 : value);
    return hashOf("number", double.getBigInt64(0));
  }
  return typeof value === "object" && value ? digestOf(value).hash() : hashOf(String(value));
}

export function digestOf(container: JsonArray): ArrayDigest;
export function digestOf(container: JsonObject): ObjectDigest;
export function digestOf(container: JsonArray | JsonObject): ArrayDigest | ObjectDigest;
export function digestOf(container: JsonArray | JsonObject): ArrayDigest | ObjectDigest {
  let digest = digests.get(container);
  if (digest === undefined) {
    if (isArray(container)) {
      digest = new ArrayDigest(container.map(hashOfValue));
    } else {
      digest = new ObjectDigest();
      for (const [name, value] of Object.entries(container)) digest.add(name, hashOfValue(value));
    }
    digests.set(container, digest);
  }
  return digest;
}

/** A shallow copy with a digest of its own. */
export function cloneWithDigest(container: JsonArray | JsonObject): JsonArray | JsonObject {
  const clone = isArray(container) ? [...container] : cloneObject(container);
  digests.set(clone, digestOf(container).clone());
  return clone;
}

/** V8 spreads a wide object slowly. One without a prototype is a hash table from the start. */
function cloneObject(object: JsonObject): JsonObject {
  const names = Object.keys(object);
  if (names.length < WIDE) return { ...object };
  const clone = Object.create(null);
  for (const name of names) clone[name] = object[name];
  return Object.setPrototypeOf(clone, Object.prototype);
}

class ObjectDigest {
  #count = 0;
  #sum = Sum.ZERO;
  #hash: Sum | undefined;

  add(name: string, value: Sum): void {
    this.#count++;
    this.#sum = this.#sum.plus(hashOf("member", name, value.high, value.low));
    this.#hash = undefined;
  }

  remove(name: string, value: Sum): void {
    this.#count--;
    this.#sum = this.#sum.minus(hashOf("member", name, value.high, value.low));
    this.#hash = undefined;
  }

  hash(): Sum {
    this.#hash ??= hashOf("object", this.#count, this.#sum.high, this.#sum.low);
    return this.#hash;
  }

  clone(): ObjectDigest {
    const clone = new ObjectDigest();
    clone.#count = this.#count;
    clone.#sum = this.#sum;
    return clone;
  }
}

/** Appending and replacing are cheap. Inserting or removing sums all the elements' hashes again. */
class ArrayDigest {
  readonly #elements: Sum[];
  #polynomial: Sum | undefined;
  #hash: Sum | undefined;

  constructor(elements: Sum[], polynomial?: Sum) {
    this.#elements = elements;
    this.#polynomial = polynomial;
  }

  insert(index: number, element: Sum): void {
    const appends = index === this.#elements.length;
    this.#elements.splice(index, 0, element);
    this.#polynomial = appends && this.#polynomial ? append(this.#polynomial, element) : undefined;
    this.#hash = undefined;
  }

  remove(index: number): void {
    this.#elements.splice(index, 1);
    this.#polynomial = undefined;
    this.#hash = undefined;
  }

  replace(index: number, element: Sum): void {
    const [old = Sum.ZERO] = this.#elements.splice(index, 1, element);
    const weight = powerOfB(this.#elements.length - 1 - index);
    const lane = (half: "high" | "low", sum: Sum) =>
      (sum[half] + (element[half] + P - (old[half] % P)) * weight) % P;
    this.#polynomial &&= new Sum(lane("high", this.#polynomial), lane("low", this.#polynomial));
    this.#hash = undefined;
  }

  hash(): Sum {
    this.#polynomial ??= this.#elements.reduce(append, Sum.ZERO);
    const { high, low } = this.#polynomial;
    this.#hash ??= hashOf("array", this.#elements.length, high, low);
    return this.#hash;
  }

  clone(): ArrayDigest {
    return new ArrayDigest([...this.#elements], this.#polynomial);
  }
}

function append(sum: Sum, element: Sum): Sum {
  return new Sum((sum.high * B + element.high) % P, (sum.low * B + element.low) % P);
}

function powerOfB(exponent: number): bigint {
  if (exponent === 0) return 1n;
  const root = powerOfB(exponent >> 1);
  return (root * root * (exponent & 1 ? B : 1n)) % P;
}
