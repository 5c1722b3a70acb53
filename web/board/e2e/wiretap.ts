import type { Page, WebSocketRoute } from "@playwright/test";
import { SERVERS, urlOf } from "./cluster.ts";

/** Stands between a page and the real servers, to hold a race still at its worst moment. */
export class Wiretap {
  /** The servers that the page can connect to. */
  reachable: readonly string[] = SERVERS;
  /** Edits reach these servers, but the page hears nothing of them: no answer and no event. */
  deafTo: readonly string[] = [];
  readonly #sockets: WebSocketRoute[] = [];
  #told: object | undefined;

  /**
   * Passes an event off as the servers'. As they do with a hold, it tells every later watch too: a
   * page is live from its first read, before it watches, and it may change servers at any time.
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
        const { type, ref } = JSON.parse(String(frame));
        if (type === "watch") watches.add(ref);
        upstream.send(frame);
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
