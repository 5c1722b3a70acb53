/** SVG text neither wraps nor clips, so labels are cut to fit before they are drawn. */

const MAX_CACHED_WIDTHS = 4096;
const widths = new Map<string, number>();
const ruler = document.createElement("canvas").getContext("2d") as CanvasRenderingContext2D;
document.fonts.addEventListener("loadingdone", () => widths.clear());

/** In ems. Measuring letters one by one ignores kerning, which errs on the wide side. */
function widthOf(letter: string): number {
  let width = widths.get(letter);
  if (width === undefined) {
    if (widths.size >= MAX_CACHED_WIDTHS) widths.clear();
    ruler.font = "600 100px Inter, sans-serif";
    width = ruler.measureText(letter).width / 100;
    widths.set(letter, width);
  }
  return width;
}

export function pxOf(text: string, fontPx: number): number {
  return fontPx * [...text].reduce((ems, letter) => ems + widthOf(letter), 0);
}

/** As much of `text` as fits in `px`; nothing, if that is too little to read. */
export function fit(text: string, px: number, fontPx: number): string {
  const room = px / fontPx;
  let used = 0;
  let kept = "";
  for (const letter of text) {
    used += widthOf(letter);
    if (used > room) return kept.length < 3 ? "" : `${kept.trimEnd()}…`;
    if (used <= room - widthOf("…")) kept += letter;
  }
  return text;
}

/** Falls back to initials, since the ships of one shipping line share their first letters. */
export function fitName(name: string, px: number, fontPx: number): string {
  const cut = fit(name, px, fontPx);
  if (cut === name || cut.length > 9) return cut;
  const initials = name.split(" ", 2).map((word) => [...word][0] ?? "");
  return fit(initials.join(""), px, fontPx);
}

/** As many of the parts as fit whole, in their order. */
export function fitParts(parts: readonly string[], px: number, fontPx: number): string {
  for (let count = parts.length; count > 0; count--) {
    const text = parts.slice(0, count).join("  ·  ");
    if (fit(text, px, fontPx) === text) return text;
  }
  return "";
}
