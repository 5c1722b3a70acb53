/**
 * An identity provider's subjects are opaque, so a client's id ends with the `name` in its token.
 * The servers check that it does, and pass the id on with every edit and every presence event.
 */

/** Anyone may put anything in this many characters. Only what follows them is checked. */
const FREE_CHARS = 64;
const MAX_NAME_CHARS = 34;

export function clientId(random: string, name: string | undefined): string {
  if (!name) return random;
  return random.padEnd(FREE_CHARS, ".") + [...name].slice(0, MAX_NAME_CHARS).join("");
}

/** Whether the servers would refuse the id `former` from a user whose id is now `current`. */
export function hasFormerName(former: string, current: string): boolean {
  return nameIn(former) !== "" && nameIn(former) !== nameIn(current);
}

/** Returns the name of the user who made an edit, or their subject if their token had no name. */
export function authorOf({ client, subject }: { client: string; subject: string }): string {
  return nameIn(client) || subject;
}

function nameIn(client: string): string {
  return [...client].slice(FREE_CHARS).join("");
}
