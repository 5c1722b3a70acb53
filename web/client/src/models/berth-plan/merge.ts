/**
 * Makes one planner's changes to a list of berths or cranes in the list as it is now. Returns
 * undefined if that would take back a colleague's change, or if it is unclear where something goes.
 *
 * @param base the list that the planner changed into `mine`, and colleagues into `now`
 */
export function mergeLists(
  base: readonly string[],
  mine: readonly string[],
  now: readonly string[],
): readonly string[] | undefined {
  if (isSame(base, mine)) return now;
  if (mine.some((name) => !base.includes(name) && now.includes(name))) return undefined;
  const kept = shared(base, mine);
  if (!isSame(kept, shared(mine, base))) {
    // A new order speaks of the whole list, so only what was appended can be kept beside it.
    const isAppended = isSame(base, now.slice(0, base.length));
    return isAppended ? [...mine, ...now.slice(base.length)] : undefined;
  }
  const [wasOrder, isOrder] = [shared(base, now), shared(now, base)];
  const hasStayed = (name: string) => {
    const ahead = (order: readonly string[]) => order.slice(0, order.indexOf(name)).sort();
    return now.includes(name) && isSame(ahead(wasOrder), ahead(isOrder));
  };

  const merged = [...now];
  // Each gap between two names that the planner kept is changed as a whole.
  for (let gap = 0; gap <= kept.length; gap++) {
    const [previous, next] = [kept[gap - 1], kept[gap]];
    const [removed, added] = [between(base, previous, next), between(mine, previous, next)];
    if (!removed.every(hasStayed)) return undefined;
    const [first] = removed;
    if (added.length === 0) {
      for (const name of removed) merged.splice(merged.indexOf(name), 1);
    } else if (first !== undefined) {
      // This is how a new name looks, and it must stand where the old one does.
      const replaced = merged.splice(merged.indexOf(first), removed.length, ...added);
      if (!isSame(replaced, removed)) return undefined;
    } else if (previous === undefined || hasStayed(previous)) {
      merged.splice(previous === undefined ? 0 : merged.indexOf(previous) + 1, 0, ...added);
    } else if (next === undefined || hasStayed(next)) {
      merged.splice(next === undefined ? merged.length : merged.indexOf(next), 0, ...added);
    } else {
      return undefined;
    }
  }
  return merged;
}

/** An undefined name stands for that end of the list. */
function between(names: readonly string[], previous?: string, next?: string): string[] {
  const start = previous === undefined ? 0 : names.indexOf(previous) + 1;
  return names.slice(start, next === undefined ? undefined : names.indexOf(next));
}

/** The names that both lists have, in the order of the first. */
function shared(names: readonly string[], others: readonly string[]): string[] {
  return names.filter((name) => others.includes(name));
}

export function isSame(a: readonly string[], b: readonly string[]): boolean {
  return a.length === b.length && a.every((name, index) => name === b[index]);
}
