package tessera.server.gateway;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpResponseEncoder;
import tessera.api.StallDetector;
import tessera.server.runtime.ServiceThread;

/** Gives each of one event loop's new connections its handlers. Owned by the loop. */
final class Reception {
  private final Perimeter perimeter;
  private final Origins origins;
  private final Shared shared;
  private final StallDetector stalls;
  private final Desk desk;
  private final Routes routes;
  private final SlowSenders slowSenders;

  Reception(
      EventLoop loop,
      Perimeter perimeter,
      Origins origins,
      Page page,
      ServiceThread thread,
      Shared shared,
      StallDetector stalls) {
    this.perimeter = perimeter;
    this.origins = origins;
    this.shared = shared;
    this.stalls = stalls;
    this.desk = new Desk(thread, loop, shared);
    this.routes = new Routes(perimeter, desk, page);
    this.slowSenders = new SlowSenders(shared, shared.maxArrivingBytesPerLoop);
  }

  void admit(Channel channel) {
    var decoder = new RequestDecoder();
    StallDetector.Stamper stamper = stalls.newStamper();
    channel.config().setWriteBufferWaterMark(SlowReader.WATER_MARK);
    channel
        .pipeline()
        .addLast(
            new SlowReader(shared),
            new HttpResponseEncoder(),
            decoder,
            new HttpConnection(
                routes,
                origins,
                decoder,
                slowSenders.intakeOf(channel),
                shared.unsent.newAccount(),
                stamper,
                () -> new WebSocketConnection(channel, perimeter, desk, shared, stamper)));
  }
}
