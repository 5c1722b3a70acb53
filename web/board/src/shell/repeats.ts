const BUTTONS = "button:not([data-repeats]), label:has([type=checkbox])";

/** On a button with `data-paced`, a click that comes so long after the last one is meant. */
const PACE_MS = 200;

/** What the pointer has been pressed on. */
interface Control {
  /** Names a thing that may be clicked and then dragged at once. */
  readonly draggable?: string | undefined;
  /** Runs if the press becomes a double click, wherever the second half lands. */
  onDouble?(): void;
}

let pressed: Control | undefined;

/** A control that is no button calls this when the pointer goes down on it. */
export function notePress(control: Control): void {
  pressed = control;
}

/**
 * Makes a double click or a held key act once, on every control of the page. The first half often
 * changes what is under the pointer or has the focus, so the rest would act on something else.
 * A button for which repeating is harmless and wanted has `data-repeats`.
 */
export function ignoreRepeats(): void {
  const options = { capture: true };
  const swallow = (event: Event) => {
    event.preventDefault();
    event.stopPropagation();
  };

  const closest = ({ target }: Event, selector: string) =>
    target instanceof Element ? target.closest(selector) : null;
  const onPointerDown = (event: Event) => {
    pressed = closest(event, BUTTONS) ? {} : undefined;
  };
  let first: Control | undefined;
  let last: { paced: Element | null; time: number } = { paced: null, time: 0 };
  let isIgnored = false;
  const onMouseDown = (event: MouseEvent) => {
    const paced = closest(event, "[data-paced]");
    const isMeant = paced && paced === last.paced && event.timeStamp - last.time >= PACE_MS;
    last = { paced, time: event.timeStamp };
    const isRepeat = event.detail > 1 && !isMeant;
    if (!isRepeat) first = pressed;
    const mayDrag = first?.draggable !== undefined && first.draggable === pressed?.draggable;
    isIgnored = isRepeat && !mayDrag && (first ?? pressed) !== undefined;
    if (isIgnored) swallow(event);
    if (event.detail === 2) first?.onDouble?.();
  };
  addEventListener("pointerdown", onPointerDown, options);
  addEventListener("mousedown", onMouseDown, options);
  for (const type of ["click", "dblclick"] as const)
    addEventListener(type, (event) => event.detail > 1 && isIgnored && swallow(event), options);

  let pressedOn: EventTarget | null = null;
  const onKey = (event: KeyboardEvent) => {
    const { key, repeat, target } = event;
    const activates = key === "Enter" && !(target instanceof HTMLTextAreaElement);
    if (!repeat) pressedOn = target;
    else if (activates || (target !== pressedOn && key !== "Tab")) swallow(event);
  };
  addEventListener("keydown", onKey, options);
}
