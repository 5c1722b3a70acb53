const HUES = 8;

/**
 * Returns the CSS colour class for a name. It depends on the first word only, so the ships of one
 * shipping line share a colour.
 */
export function hueOf(name: string): string {
  let hash = 0;
  for (let i = 0; i < name.length && name[i] !== " "; i++) {
    hash = (hash * 271 + name.charCodeAt(i)) % 65_521;
  }
  return `hue-${hash % HUES}`;
}
