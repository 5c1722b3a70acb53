/** Asks before the tab is closed or reloaded with something that only it has. */

const guards = new Set<() => boolean>();

const wouldLose = () => [...guards].some((guard) => guard());

function warn(event: Event): void {
  if (wouldLose()) event.preventDefault();
}

/** Returns a function that ends the guard. */
export function guardLeaving(hasUnsaved: () => boolean): () => void {
  guards.add(hasUnsaved);
  addEventListener("beforeunload", warn);
  return () => void guards.delete(hasUnsaved);
}

/**
 * Asks now, for an action that cannot be taken back once the browser asks. If the user agrees, the
 * browser does not ask again.
 */
export function agreesToLeave(question: string): boolean {
  if (wouldLose() && !confirm(question)) return false;
  removeEventListener("beforeunload", warn);
  return true;
}
