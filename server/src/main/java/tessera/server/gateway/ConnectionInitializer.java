package tessera.server.gateway;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpResponseEncoder;
import tessera.api.StallDetector;
import tessera.server.gateway.connection.ArrivalClock;
import tessera.server.gateway.connection.ConnectionLimiter;
import tessera.server.gateway.connection.GatewayResources;
import tessera.server.gateway.connection.SecurityConfig;
import tessera.server.gateway.connection.ServiceBridge;
import tessera.server.gateway.connection.SlowReaderGuard;
import tessera.server.gateway.connection.SlowSenderGuard;
import tessera.server.gateway.http.HttpAccounts;
import tessera.server.gateway.http.HttpConnection;
import tessera.server.gateway.http.HttpRequestReader;
import tessera.server.gateway.http.HttpRoutes;
import tessera.server.gateway.http.OriginPolicy;
import tessera.server.gateway.http.SpareConnection;
import tessera.server.gateway.http.StaticFiles;
import tessera.server.gateway.websocket.WebSocketConnection;
import tessera.server.gateway.websocket.WebSocketLoop;
import tessera.server.runtime.ServiceThread;

/** Installs the pipeline handlers of each new connection on one event loop. That loop owns it. */
final class ConnectionInitializer {
  private final SecurityConfig securityConfig;
  private final OriginPolicy origins;
  private final GatewayResources resources;
  private final StallDetector stalls;
  private final ArrivalClock arrivals;
  private final ServiceBridge bridge;
  private final WebSocketLoop webSockets;
  private final HttpRoutes routes;

  final SlowSenderGuard slowSenders;

  ConnectionInitializer(
      EventLoop loop,
      SecurityConfig securityConfig,
      OriginPolicy origins,
      StaticFiles page,
      ServiceThread thread,
      GatewayResources resources,
      StallDetector stalls) {
    this.securityConfig = securityConfig;
    this.origins = origins;
    this.resources = resources;
    this.stalls = stalls;
    this.arrivals = new ArrivalClock(loop);
    this.bridge = new ServiceBridge(thread, loop, arrivals, resources);
    this.webSockets = new WebSocketLoop(loop, bridge, resources);
    this.routes = new HttpRoutes(securityConfig, bridge, page);
    this.slowSenders = new SlowSenderGuard(resources, resources.maxArrivingBytesPerLoop);
  }

  void admit(Channel channel) {
    if (securityConfig.tls() != null) {
      securityConfig.tls().protect(channel, slowSenders.intakeOf(channel));
    }
    channel.pipeline().addFirst(arrivals.newHandler());
    var decoder = new HttpRequestReader();
    StallDetector.Stamper stamper = stalls.newStamper();
    channel.config().setWriteBufferWaterMark(SlowReaderGuard.WATER_MARK);
    channel.pipeline().addLast(new SlowReaderGuard(resources), new HttpResponseEncoder(), decoder);
    if (ConnectionLimiter.isSpare(channel)) {
      channel.pipeline().addLast(new SpareConnection(bridge));
    }
    channel
        .pipeline()
        .addLast(
            new HttpConnection(
                routes,
                origins,
                decoder,
                slowSenders.intakeOf(channel),
                new HttpAccounts(resources),
                stamper,
                arrivals,
                () -> new WebSocketConnection(channel, securityConfig, webSockets, stamper)));
  }
}
