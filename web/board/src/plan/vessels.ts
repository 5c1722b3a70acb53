import type { Call } from "@tessera/client/berth-plan";

/** Letters that are no plain letter with an accent, as they are typed without them. */
const SPELLINGS: Record<string, string> = {
  æ: "ae",
  œ: "oe",
  ø: "o",
  ß: "ss",
  ł: "l",
  đ: "d",
  ð: "d",
  þ: "th",
  ı: "i",
};

/** Ignores case and accents, which planners type in different ways. */
const folded = (text: string) =>
  text
    .normalize("NFD")
    .replace(/\p{M}/gu, "")
    .toLowerCase()
    .replace(/\P{ASCII}/gu, (letter) => SPELLINGS[letter] ?? letter);

/**
 * Returns the calls whose vessel, note or own fields hold every word of the query, which may name a
 * field, as in `imo:9321483`. Matches of the
 * vessel's name come first. Within those, calls that have not ended come soonest first, and then
 * past ones latest first.
 */
export function findVessels<T extends { readonly call: Call }>(
  all: readonly T[],
  query: string,
  now: number,
): T[] {
  const words = folded(query).split(/\s+/);
  const holdsAll = (text: string) => {
    const plain = folded(text);
    return words.every((word) => plain.includes(word));
  };
  const ranked = all.flatMap((item) => {
    const { vessel, note, fields = {}, start, end } = item.call;
    const values = Object.entries(fields).map(([name, value]) =>
      query.includes(":") ? `${name}:${value}` : value,
    );
    if (!holdsAll([vessel, note, ...values].join(" "))) return [];
    const isPast = end <= now;
    const rank = (vessel && holdsAll(vessel) ? 0 : 2) + (isPast ? 1 : 0);
    return { item, rank, order: isPast ? -start : start };
  });
  return ranked.sort((a, b) => a.rank - b.rank || a.order - b.order).map(({ item }) => item);
}
