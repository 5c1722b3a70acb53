import type { Page, WebSocketRoute } from "@playwright/test";
import { SERVERS, urlOf } from "./cluster.ts";

/** Stands between a page and the real servers, to hold a race still at its worst moment. */
export class Wiretap {
  /** The servers that the page can connect to. */
  reachable: readonly string[] = SERVERS;
  /** Edits reach these servers, but the page hears nothing of them: no answer and no event. */
  deafTo: readonly string[] = [];
  readonly #sockets: WebSocketRoute[] = [];

  /** Passes an event off as the servers'. */
  tell(event: object): void {
    for (const socket of this.#sockets) socket.send(JSON.stringify(event));
  }

  readonly prepare = (page: Page) =>
    page.routeWebSocket(/\/v1\/ws$/, (socket) => {
      const { port } = new URL(socket.url());
      const server = SERVERS.find((name) => urlOf(name).endsWith(`:${port}`)) ?? "";
      if (!this.reachable.includes(server)) return socket.close();
      this.#sockets.push(socket);
      socket.connectToServer().onMessage((frame) => {
        const heard = [JSON.parse(String(frame))]
          .flat()
          .filter(
            ({ type, status }) =>
              !this.deafTo.includes(server) || (type !== "edit" && status !== "confirmed"),
          );
        if (heard.length > 0) socket.send(JSON.stringify(heard));
      });
    });
}
