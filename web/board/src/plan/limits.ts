/** The servers' limits on text. They count bytes of UTF-8, which a field's `maxLength` cannot. */

import { count } from "../shell/widgets.tsx";

export const NAME_BYTES = 64;
export const NOTE_BYTES = 4096;
export const FIELD_BYTES = 255;

const utf8 = new TextEncoder();

/** Returns a sentence for the planner, unless the text fits. */
export function tooLong(what: string, text: string, maxBytes: number): string | undefined {
  const { read } = utf8.encodeInto(text, new Uint8Array(maxBytes));
  const excess = [...text.slice(read)].length;
  if (excess === 0) return undefined;
  return `${what} is too long. Shorten it by ${count(excess, "character")}.`;
}
