/**
 * An identity provider's subjects are opaque, so a client's id ends with the `name` in its token.
 * The servers check that it does, and pass the id on with every edit and every presence event.
 */

const MARK = ";name=";
/** With the mark and 24 random characters, this makes the 64 that a client's id may have. */
const MAX_NAME_CHARS = 34;

export function clientId(random: string, name: string | undefined): string {
  return name ? random + MARK + [...name].slice(0, MAX_NAME_CHARS).join("") : random;
}

/** Returns the name of the user who made an edit, or their subject if their token had no name. */
export function authorOf({ client, subject }: { client: string; subject: string }): string {
  const mark = client.indexOf(MARK);
  return mark < 0 ? subject : client.slice(mark + MARK.length);
}
