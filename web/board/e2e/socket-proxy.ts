import type { Page, WebSocketRoute } from "@playwright/test";
import { SERVERS, urlOf } from "./cluster.ts";

/** A WebSocket proxy between a page and the real servers, which makes races reproducible. */
export class SocketProxy {
  /** The servers that the page can connect to. */
  reachable: readonly string[] = SERVERS;
  /** Edits reach these servers, but their answers and events are dropped. */
  deafTo: readonly string[] = [];
  readonly #sockets: WebSocketRoute[] = [];
  #told: object | undefined;
  #spoilt: string | undefined;
  #delayed: (() => void)[] | undefined;

  /** Keeps the page's edits from the servers until the returned function is called. */
  delayEdits(): () => void {
    const delayed: (() => void)[] = [];
    this.#delayed = delayed;
    return () => {
      this.#delayed = undefined;
      for (const send of delayed) send();
    };
  }

  /** Closes the sockets, and lets no other be opened until some server is `reachable` again. */
  cutAll(): void {
    this.reachable = [];
    for (const socket of this.#sockets.splice(0)) void socket.close();
  }

  /** Closes the sockets, and makes the servers turn this token down, as they do once it expires. */
  async spoil(token: string): Promise<void> {
    this.#spoilt = token;
    for (const socket of this.#sockets.splice(0)) await socket.close();
  }

  /**
   * Injects an event as if the servers had sent it. As the servers do with a hold, it repeats the
   * event to every later watch, because a page is live before it watches and may change servers at
   * any time.
   */
  tell(event: object): void {
    this.#told = event;
    for (const socket of this.#sockets) socket.send(JSON.stringify(event));
  }

  readonly prepare = (page: Page) =>
    page.routeWebSocket(/\/v1\/ws$/, (socket) => {
      const { port } = new URL(socket.url());
      const server = SERVERS.find((name) => urlOf(name).endsWith(`:${port}`)) ?? "";
      if (!this.reachable.includes(server)) return socket.close();
      this.#sockets.push(socket);
      const upstream = socket.connectToServer();
      const watches = new Set<number>();
      socket.onMessage((frame) => {
        const { type, ref, token } = JSON.parse(String(frame));
        if (type === "watch") watches.add(ref);
        if (type === "edit" && this.#delayed) return this.#delayed.push(() => upstream.send(frame));
        const isSpoilt = type === "hello" && token === this.#spoilt;
        upstream.send(isSpoilt ? JSON.stringify({ type, ref, token: "spoilt" }) : frame);
      });
      upstream.onMessage((frame) => {
        const heard = [JSON.parse(String(frame))]
          .flat()
          .filter(
            ({ type, status }) =>
              !this.deafTo.includes(server) || (type !== "edit" && status !== "confirmed"),
          );
        if (this.#told && heard.some(({ ref }) => watches.has(ref))) heard.push(this.#told);
        if (heard.length > 0) socket.send(JSON.stringify(heard));
      });
    });
}
