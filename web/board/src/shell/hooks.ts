import { type RefObject, useEffect, useLayoutEffect, useRef, useState } from "react";

/** The newest value, for handlers that outlive the render that made them. */
export function useLatest<T>(value: T): RefObject<T> {
  const ref = useRef(value);
  useLayoutEffect(() => {
    ref.current = value;
  });
  return ref;
}

/** Follows `value`, but changes at most once in `ms`. */
export function useThrottled<T>(value: T, ms: number): T {
  const [shown, setShown] = useState(value);
  const shownAt = useRef(0);
  useEffect(() => {
    if (value === shown) return;
    const show = () => {
      shownAt.current = performance.now();
      setShown(value);
    };
    const timer = setTimeout(show, shownAt.current + ms - performance.now());
    return () => clearTimeout(timer);
  }, [value, shown, ms]);
  return shown;
}

/** A value that clears itself `ms` after it was set. */
export function useExpiring<T>(ms: number): [T | undefined, (value: T | undefined) => void] {
  const [value, setValue] = useState<T>();
  useEffect(() => {
    if (value === undefined) return;
    const timer = setTimeout(() => setValue(undefined), ms);
    return () => clearTimeout(timer);
  }, [value, ms]);
  return [value, setValue];
}

export function useSize(ref: RefObject<HTMLElement | null>): { width: number; height: number } {
  const [size, setSize] = useState({ width: 0, height: 0 });
  useLayoutEffect(() => {
    const element = ref.current;
    if (element === null) return;
    const measure = () => setSize({ width: element.clientWidth, height: element.clientHeight });
    const observer = new ResizeObserver(measure);
    observer.observe(element);
    measure();
    return () => observer.disconnect();
  }, [ref]);
  return size;
}

/** Unix seconds. */
export function useNow(): number {
  const [now, setNow] = useState(() => Date.now() / 1000);
  useEffect(() => {
    const timer = setInterval(() => setNow(Date.now() / 1000), 10_000);
    return () => clearInterval(timer);
  }, []);
  return now;
}

const FIELDS = ":is(input, textarea, select):not(dialog *)";

/** Keys pressed anywhere but in a field or a dialog. The handler says whether it took the key. */
export function useShortcuts(handle: (event: KeyboardEvent) => boolean): void {
  const latest = useLatest(handle);
  useEffect(() => {
    // A field that is removed or disabled drops the focus, while its user types on. So the keys
    // belong to it until the user points or moves elsewhere.
    let isInField = false;
    const onMove = ({ target }: Event) => {
      isInField = target instanceof Element && target.matches(FIELDS);
    };
    const onKey = (event: KeyboardEvent) => {
      if (event.target !== document.body || event.key === "Escape") onMove(event);
      if (isInField || event.defaultPrevented || document.querySelector("dialog[open]")) return;
      if (latest.current(event)) event.preventDefault();
    };
    const listening = new AbortController();
    const { signal } = listening;
    addEventListener("focusin", onMove, { signal });
    addEventListener("pointerdown", onMove, { signal, capture: true });
    addEventListener("keydown", onKey, { signal });
    return () => listening.abort();
  }, [latest]);
}

export interface Polled<T> {
  readonly value?: T;
  /** When `value` was asked for, by `performance.now()`. It may be as old as that. */
  readonly askedAt?: number;
  /** Why the last attempt failed. `value` is then the last good one. */
  readonly problem?: string;
  /** The HTTP status of that attempt, if a server answered. */
  readonly status?: number | undefined;
}

/** Asks again `ms` after each answer. `ask` must keep its identity, or the polling starts afresh. */
export function usePolled<T>(ask: (() => Promise<T>) | undefined, ms: number): Polled<T> {
  const [polled, setPolled] = useState<Polled<T>>({});
  const pause = useLatest(ms);
  useEffect(() => {
    if (ask === undefined) return;
    let wanted = true;
    setPolled({});
    (async () => {
      while (wanted) {
        const askedAt = performance.now();
        await ask().then(
          (value) => wanted && setPolled({ value, askedAt }),
          ({ message, status }) =>
            wanted && setPolled((last) => ({ ...last, problem: message, status })),
        );
        await new Promise((resolve) => setTimeout(resolve, pause.current));
      }
    })();
    return () => {
      wanted = false;
    };
  }, [ask, pause]);
  return polled;
}
