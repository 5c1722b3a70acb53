import NodeWebSocket from "ws";

/** Node 20 has none of its own. Closing must not wait for a server that may be dead. */
export const WebSocket = class extends NodeWebSocket {
  override close(): void {
    this.terminate();
  }
} as unknown as typeof globalThis.WebSocket;
