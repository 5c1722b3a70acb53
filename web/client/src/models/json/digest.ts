/** The hash of a JSON document, as docs/hashes.md defines it. */

import { createSHA256 } from "hash-wasm";
import { hashOf, Sum } from "../hash.ts";
import { isArray, type Json, type JsonArray, type JsonObject } from "./patch.ts";

const WIDE = 128;
const P = 2n ** 127n - 1n;

/** How many of an array's elements share one cached product. */
const BLOCK = 256;

/** Two by two, row by row, modulo `P`. */
type Matrix = readonly [bigint, bigint, bigint, bigint];
const IDENTITY: Matrix = [1n, 0n, 0n, 1n];

const sha256 = await createSHA256();
const halves = new DataView(new ArrayBuffer(16));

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
      digest = new ArrayDigest(container.map((element) => factorOf(hashOfValue(element))));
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

/** Appending and replacing are cheap. Inserting or removing multiplies all later elements again. */
class ArrayDigest {
  readonly #factors: bigint[];
  readonly #blocks: (Matrix | undefined)[];
  #hash: Sum | undefined;

  constructor(factors: bigint[], blocks: (Matrix | undefined)[] = []) {
    this.#factors = factors;
    this.#blocks = blocks;
  }

  insert(index: number, element: Sum): void {
    this.#factors.splice(index, 0, factorOf(element));
    this.#blocks.splice(Math.floor(index / BLOCK));
    this.#hash = undefined;
  }

  remove(index: number): void {
    this.#factors.splice(index, 1);
    this.#blocks.splice(Math.floor(index / BLOCK));
    this.#hash = undefined;
  }

  replace(index: number, element: Sum): void {
    this.#factors[index] = factorOf(element);
    this.#blocks[Math.floor(index / BLOCK)] = undefined;
    this.#hash = undefined;
  }

  hash(): Sum {
    this.#hash ??= hashOf(
      "array",
      this.#factors.length,
      ...this.#product().flatMap((number) => [number >> 64n, BigInt.asUintN(64, number)]),
    );
    return this.#hash;
  }

  clone(): ArrayDigest {
    return new ArrayDigest([...this.#factors], [...this.#blocks]);
  }

  #product(): Matrix {
    let product = IDENTITY;
    for (let i = 0; i * BLOCK < this.#factors.length; i++) {
      const block =
        this.#blocks[i] ?? this.#factors.slice(i * BLOCK, (i + 1) * BLOCK).reduce(append, IDENTITY);
      this.#blocks[i] = block;
      product = multiply(product, block);
    }
    return product;
  }
}

function factorOf(element: Sum): bigint {
  halves.setBigUint64(0, element.high, true);
  halves.setBigUint64(8, element.low, true);
  const digest = sha256.init().update(new Uint8Array(halves.buffer)).digest("binary");
  const words = new DataView(digest.buffer, digest.byteOffset);
  return ((words.getBigUint64(0) >> 2n) << 64n) | words.getBigUint64(8);
}

/** Multiplies by an element's matrix, which is `[factor, 1, 1, 0]`. */
function append([a, b, c, d]: Matrix, factor: bigint): Matrix {
  return [(a * factor + b) % P, a, (c * factor + d) % P, c];
}

function multiply([a, b, c, d]: Matrix, [e, f, g, h]: Matrix): Matrix {
  return [(a * e + b * g) % P, (a * f + b * h) % P, (c * e + d * g) % P, (c * f + d * h) % P];
}
