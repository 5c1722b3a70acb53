import fc from "fast-check";

/** Every run tries these. Add each seed that has ever failed, and never take one out. */
const FIXED = [1, 1020642509];

/** `TESSERA_SEEDS` is `fresh` for a new seed, or a list such as `7,8`. A failure prints its seed. */
export const SEEDS: readonly number[] = process.env.TESSERA_SEEDS
  ? process.env.TESSERA_SEEDS.split(",").map(seedOf)
  : FIXED;

/** Checks a property with each of the seeds. */
export async function assertProperty<T>(property: fc.IRawProperty<T>, { numRuns = 100 } = {}) {
  for (const seed of SEEDS) await fc.assert(property, { numRuns, seed });
}

function seedOf(word: string): number {
  if (word === "fresh") return Math.floor(Math.random() * 2 ** 31);
  if (!/^-?\d+$/.test(word)) throw new Error(`TESSERA_SEEDS: "${word}" is no number, nor "fresh"`);
  return Number(word);
}
