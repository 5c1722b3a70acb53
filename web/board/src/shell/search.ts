/**
 * The ids that hold every word of the query, best first: the exact id, then those in which the
 * words begin words, then the rest. Ties keep their order.
 */
export function search(ids: readonly string[], query: string): readonly string[] {
  const words = query.toLowerCase().match(/[^\s._-]+/g);
  if (words === null) return ids;
  const exact: string[] = [];
  const atWordStarts: string[] = [];
  const anywhere: string[] = [];
  const starts = words.map((word) => `-${word}`);
  const whole = starts.join("");
  for (const id of ids) {
    const plain = `-${id.toLowerCase().replace(/[._]/g, "-")}`;
    if (!words.every((word) => plain.includes(word))) continue;
    if (plain === whole) exact.push(id);
    else (starts.every((start) => plain.includes(start)) ? atWordStarts : anywhere).push(id);
  }
  return [...exact, ...atWordStarts, ...anywhere];
}
