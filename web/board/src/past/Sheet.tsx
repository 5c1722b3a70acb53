import { X } from "lucide-react";
import type { ReactNode } from "react";
import { Dialog, IconButton } from "../shell/widgets.tsx";

/** A dialog with a title. It grows to hold a chart. */
export function Sheet(props: { title: string; onClose(): void; children: ReactNode }) {
  return (
    <Dialog label={props.title} onClose={props.onClose}>
      <header>
        <h2>{props.title}</h2>
        <IconButton icon={X} label="Close" onClick={props.onClose} />
      </header>
      <div className="sheet">{props.children}</div>
    </Dialog>
  );
}
