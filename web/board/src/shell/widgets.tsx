import type { LucideIcon } from "lucide-react";
import { type ComponentProps, type ReactNode, useEffect, useRef } from "react";
import { hueOf } from "../chart/hues.ts";

export function IconButton(props: { icon: LucideIcon; label: string } & ComponentProps<"button">) {
  const { icon: Icon, label, ...rest } = props;
  return (
    <button type="button" className="icon-button" aria-label={label} title={label} {...rest}>
      <Icon size={16} />
    </button>
  );
}

/** Two people may have one name, so the colour and the tooltip come from the subject. */
export function Avatar({ subject, name }: { subject: string; name: string }) {
  return (
    <span
      className={`avatar ${hueOf(subject)}`}
      title={name === subject ? name : `${name} (${subject})`}
      role="img"
      aria-label={name}
    >
      {[...name][0]?.toUpperCase()}
    </span>
  );
}

export const UNDER_WAY = "This is under way, and closing the dialog does not call it off.";

/** Modal. Escape or a click outside closes it, and the focus goes back to where it was. */
export function Dialog(props: { label: string; onClose(): void; children: ReactNode }) {
  const ref = useRef<HTMLDialogElement>(null);
  useEffect(() => {
    const before = document.activeElement as HTMLElement | null;
    ref.current?.showModal();
    return () => before?.focus();
  }, []);
  return (
    <dialog
      ref={ref}
      aria-label={props.label}
      // Escape causes `cancel` at once, and `close` only with the next frame.
      onCancel={props.onClose}
      onClose={props.onClose}
      onMouseDown={(event) => event.target === ref.current && props.onClose()}
    >
      {props.children}
    </dialog>
  );
}

/** A placeholder that explains why there is nothing to show. */
export function EmptyState(props: { icon: LucideIcon; title: string; children?: ReactNode }) {
  return (
    <div className="blank">
      <props.icon size={28} strokeWidth={1.5} />
      <h3>{props.title}</h3>
      {props.children}
    </div>
  );
}

export function count(n: number, one: string, many = `${one}s`): string {
  return `${n.toLocaleString("en")} ${n === 1 ? one : many}`;
}
