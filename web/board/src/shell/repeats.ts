const BUTTONS = "button:not([data-repeats]), label:has([type=checkbox])";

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

  const isOnButton = ({ target }: Event) =>
    target instanceof Element && target.closest(BUTTONS) !== null;
  let beganOnButton = false;
  const onMouse = (event: MouseEvent) => {
    if (event.detail > 1 && (beganOnButton || isOnButton(event))) swallow(event);
    else if (event.type === "mousedown") beganOnButton = isOnButton(event);
  };
  for (const type of ["mousedown", "click", "dblclick"] as const)
    addEventListener(type, onMouse, options);

  let pressedOn: EventTarget | null = null;
  const onKey = (event: KeyboardEvent) => {
    const { key, repeat, target } = event;
    const activates = key === "Enter" && !(target instanceof HTMLTextAreaElement);
    if (!repeat) pressedOn = target;
    else if (activates || (target !== pressedOn && key !== "Tab")) swallow(event);
  };
  addEventListener("keydown", onKey, options);
}
