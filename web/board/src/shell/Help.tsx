import { X } from "lucide-react";
import { Dialog, IconButton } from "./widgets.tsx";

const GROUPS: Record<string, [what: string, keys: string][]> = {
  "Getting around": [
    ["Find a board", "/"],
    ["Find a vessel", "F"],
    ["Open a second board", "S"],
    ["Select a call", "← → ↑ ↓"],
    ["Zoom", "+ −"],
    ["Scroll through time", "PgUp PgDn"],
    ["Go to now", "T"],
    ["History", "H"],
    ["Undo", "Ctrl Z"],
    ["Redo", "Ctrl Y"],
  ],
  Planning: [
    ["Book a call", "N"],
    ["Amend it", "Enter"],
    ["Assign its cranes", "C"],
    ["Move it by half an hour", "Shift ← →"],
    ["Move it to the next berth", "Shift ↑ ↓"],
    ["Change its departure", "[ ]"],
    ["Change its arrival", "{ }"],
    ["Move it to the other board", "M"],
    ["Cancel it", "Delete"],
  ],
};

export function Help({ onClose }: { onClose(): void }) {
  return (
    <Dialog label="Shortcuts" onClose={onClose}>
      <header>
        <h2>Shortcuts</h2>
        <IconButton icon={X} label="Close" onClick={onClose} />
      </header>
      <div className="shortcuts">
        {Object.entries(GROUPS).map(([title, shortcuts]) => (
          <section key={title}>
            <h3>{title}</h3>
            {shortcuts.map(([what, keys]) => (
              <p key={what}>
                <span>{what}</span>
                {keys.split(" ").map((key) => (
                  <kbd key={key}>{key}</kbd>
                ))}
              </p>
            ))}
          </section>
        ))}
      </div>
      <footer>
        Drag a ship to move it, its ends to resize it, or its crane to another lane. Double-click
        open water to book. Drag the water to scroll, and hold Ctrl with the wheel to zoom.
      </footer>
    </Dialog>
  );
}
