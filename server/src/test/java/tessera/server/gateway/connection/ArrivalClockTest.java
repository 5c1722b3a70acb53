package tessera.server.gateway.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Tests how much time a request is charged for its wait in the socket, on a scripted loop. */
final class ArrivalClockTest {
  private static final int FULL_PASS = 16;

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private long waitedMillis;

  ArrivalClockTest() {
    channel.freezeTime();
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(FULL_PASS));
    var clock = new ArrivalClock(channel.eventLoop());
    channel
        .pipeline()
        .addLast(
            clock.newHandler(),
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object bytes) {
                waitedMillis = clock.waitedMillis();
              }
            });
  }

  @Test
  void aLoopThatKeepsUpChargesNothing() {
    for (int pass = 0; pass < 100; pass++) {
      run(5);
      assertThat(read(1)).isZero();
    }
  }

  @Test
  void aStallIsChargedUntilTheLoopHasPolledItsSockets() {
    channel.advanceTimeBy(900, MILLISECONDS);
    channel.runScheduledPendingTasks();
    assertThat(read(1)).isEqualTo(850);

    run(25);
    assertThat(read(1)).isZero();
  }

  @Test
  void aBacklogIsChargedUntilItsSocketIsEmpty() {
    for (int pass = 0; pass < 100; pass++) {
      read(FULL_PASS);
      run(10);
    }
    assertThat(read(1)).isEqualTo(950);
    assertThat(read(1)).isZero();
  }

  @Test
  void aFullPassThatEmptiedItsSocketIsNoBacklog() {
    read(FULL_PASS);
    run(1_000);

    assertThat(read(1)).isZero();
  }

  @Test
  void aSocketThatIsNeverEmptyIsChargedOnlyForWhatItCanHold() {
    for (int pass = 0; pass < 1_000; pass++) {
      assertThat(read(FULL_PASS, 64 << 10)).isLessThan(200);
      run(10);
    }
  }

  @Test
  void aRequestThatFollowsAnAnswerIsNotChargedForAStallBeforeThat() {
    channel.advanceTimeBy(6_000, MILLISECONDS);
    channel.runScheduledPendingTasks();
    read(1);

    assertThat(read(1)).isZero();
  }

  private long read(int times) {
    return read(times, 100);
  }

  private long read(int times, int bytes) {
    var buffer = Unpooled.wrappedBuffer(new byte[bytes]);
    channel.writeInbound(Collections.nCopies(times, buffer).toArray());
    return waitedMillis;
  }

  private void run(int millis) {
    for (int i = 0; i < millis; i++) {
      channel.advanceTimeBy(1, MILLISECONDS);
      channel.runScheduledPendingTasks();
    }
  }
}
