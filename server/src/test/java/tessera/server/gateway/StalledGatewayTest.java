package tessera.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.StallDetector;
import tessera.server.gateway.connection.StallTicker;
import tessera.server.runtime.NettyTransport;
import tessera.server.testing.Await;
import tessera.server.testing.RawSocket;

/** The ways in which bytes wait for a gateway though its process runs. */
final class StalledGatewayTest {
  @Test
  void aStallOfOneEventLoopCountsForTheOthers() throws Exception {
    var loops = new MultiThreadIoEventLoopGroup(2, NettyTransport.ioHandlers(() -> 0));
    var released = new CompletableFuture<Void>();
    try {
      EventExecutor stalled = loops.next();
      EventExecutor other = loops.next();
      var ticker = new StallTicker(0, loops);
      ticker.start();

      stalled.execute(released::join);
      Await.until("the stall is seen", () -> !stamps(ticker, other));
      released.complete(null);

      Await.until("both recover", () -> stamps(ticker, other) && stamps(ticker, stalled));
    } finally {
      released.complete(null);
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void anEditIsStampedFromBeforeItWaitedBehindAnotherRequest() throws Exception {
    try (var server = new FakeServer();
        var socket = new RawSocket(server.port())) {
      var released = new CompletableFuture<Void>();
      var confirmed = new Reply(new Answer.Confirmed(Map.of("north", 1L)), null);
      server.behaviour =
          (request, reply) -> {
            released.join();
            reply.accept(confirmed);
          };
      String body = "{\"client\":\"c\",\"n\":1,\"boards\":{\"north\":[]}}";
      String post =
          "POST /v1/edits HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n"
                  .formatted(server.admin().token())
              + "Content-Length: %d\r\n\r\n%s".formatted(body.length(), body);
      socket.send(post + post);
      Await.until("the first is served", () -> server.requests.size() == 1);
      socket.send(post); // The gateway has stopped reading, so this waits in the socket.
      Thread.sleep(2_000);
      long releasedMillis = System.currentTimeMillis();

      released.complete(null);

      Await.until("all are served", () -> server.requests.size() == 3);
      assertThat(((Request.Edit) server.requests.get(2)).atMillis())
          .isLessThan(releasedMillis - 1_000);
    }
  }

  private static boolean stamps(StallTicker ticker, EventExecutor loop) throws Exception {
    StallDetector detector = ticker.detectorOf(loop);
    return loop.submit(
            () -> detector.newStamper().stamp(System.nanoTime(), System.currentTimeMillis()))
        .get()
        .isPresent();
  }
}
