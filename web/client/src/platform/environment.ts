import { WebSocket } from "#websocket";
import type { Environment, Socket, SocketListener } from "../core/environment.ts";

const FRAME_MILLIS = 16;
/** A hidden tab draws no frames, but its listeners must still be notified. */
const HIDDEN_FRAME_MILLIS = 250;

/** The real environment, for a browser or Node. */
export const environment: Environment = {
  dial,
  fetch: (url, init) => fetch(url, init),
  now: () => performance.now(),
  wallMillis: () => Date.now(),
  after(millis, action) {
    const timer = setTimeout(action, millis);
    return () => clearTimeout(timer);
  },
  nextFrame(action) {
    if (typeof requestAnimationFrame === "undefined") {
      setTimeout(action, FRAME_MILLIS);
      return;
    }
    const run = () => {
      cancelAnimationFrame(frame);
      clearTimeout(timer);
      action();
    };
    const frame = requestAnimationFrame(run);
    const timer = setTimeout(run, HIDDEN_FRAME_MILLIS);
  },
  random: Math.random,
  uniqueId: randomId,
  report: (error) => console.error("A listener of a Tessera client failed:", error),
};

/** Not `randomUUID`, which a page served over plain HTTP lacks. */
export function randomId(): string {
  const bytes = crypto.getRandomValues(new Uint8Array(12));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

function dial(url: string, listener: SocketListener): Socket {
  try {
    const socket = new WebSocket(url);
    socket.onopen = () => listener.onOpen();
    socket.onmessage = (message) => listener.onText(message.data);
    socket.onclose = () => listener.onClosed();
    // A close follows. Without a handler, Node would throw.
    socket.onerror = () => {};
    return { send: (text) => socket.send(text), close: () => socket.close() };
  } catch {
    // This happens, for example, with a ws: URL on an https: page.
    setTimeout(() => listener.onClosed());
    return { send() {}, close() {} };
  }
}
