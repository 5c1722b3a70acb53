package tessera.server.gateway.websocket;

import io.netty.util.concurrent.EventExecutor;
import tessera.server.gateway.connection.GatewayResources;
import tessera.server.gateway.connection.ServiceBridge;

/** What the WebSockets of one event loop share. That loop owns it. */
public final class WebSocketLoop {
  final ServiceBridge bridge;
  final GatewayResources resources;
  final WriteFlusher flusher;
  final FrameBuilder frames = new FrameBuilder();
  final ShortFrameReader shortFrames = new ShortFrameReader();
  final PartlySentMessages partlySent;
  final BoardFeeds feeds;

  public WebSocketLoop(EventExecutor loop, ServiceBridge bridge, GatewayResources resources) {
    this.bridge = bridge;
    this.resources = resources;
    this.flusher = new WriteFlusher(loop, bridge.thread()::pacingNanos);
    this.partlySent = new PartlySentMessages(resources.unsent.newAccount());
    this.feeds = new BoardFeeds(bridge, resources, loop.ticker());
  }
}
