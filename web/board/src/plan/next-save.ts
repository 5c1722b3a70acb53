import { type Call, changesBetween } from "@tessera/client/berth-plan";
import { type RefObject, useEffect, useRef } from "react";
import { type Draft, hasUnsent } from "./draft.ts";

const isSame = (one: Call, other: Call) => Object.keys(changesBetween(one, other)).length === 0;

/**
 * While a save is pending and more has been typed, this returns a function that submits the form
 * once that save is confirmed. If it fails, or the call changes again, the typing stays unsaved.
 */
export function useNextSave(
  draft: Draft | undefined,
  form: RefObject<HTMLFormElement | null>,
): (() => void) | undefined {
  const asked = useRef<{ sent: Call; call: Call }>(undefined);
  useEffect(() => {
    const was = asked.current;
    if (was === undefined || draft?.sent) return;
    asked.current = undefined;
    if (draft && isSame(draft.base, was.sent) && isSame(draft.call, was.call))
      form.current?.requestSubmit();
  }, [draft, form]);

  if (!draft?.sent || !hasUnsent(draft)) return undefined;
  const { sent, call } = draft;
  return () => {
    asked.current = { sent, call };
  };
}
