const HUES = 8;

/** A class that gives a name its colour. The first word decides, so a line's ships share one. */
export function hueOf(name: string): string {
  let hash = 0;
  for (let i = 0; i < name.length && name[i] !== " "; i++) {
    hash = (hash * 271 + name.charCodeAt(i)) % 65_521;
  }
  return `hue-${hash % HUES}`;
}
