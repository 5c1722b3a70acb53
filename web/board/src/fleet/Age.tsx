import { useEffect, useState } from "react";

/** How long an answer usually takes at most, in addition to the pause between two requests. */
const ANSWER_MS = 1500;

export interface Age {
  readonly seconds: number;
  /** Whether a newer report should have come by now. */
  readonly overdue: boolean;
}

/** The age of a polled report. It keeps growing while no answer comes. */
export function useAge(askedAt: number | undefined, pollMs: number, hasFailed: boolean): Age {
  const [, tick] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => tick((ticks) => ticks + 1), 500);
    return () => clearInterval(timer);
  }, []);
  const ms = askedAt === undefined ? 0 : performance.now() - askedAt;
  return { seconds: Math.floor(ms / 1000), overdue: hasFailed || ms > pollMs + ANSWER_MS };
}

export function ago({ seconds }: Age): string {
  if (seconds < 1) return "just now";
  return seconds < 120 ? `${seconds} s ago` : `${Math.floor(seconds / 60)} min ago`;
}

export function AgePill({ age }: { age: Age }) {
  return (
    <span className={age.overdue ? "pill dot warn" : "pill dot"} role="timer" aria-label="Age">
      As of {ago(age)}
    </span>
  );
}
