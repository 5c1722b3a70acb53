package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class LoopEnvironmentTest {
  @Test
  void aCallFromACallbackDoesNotOvertakeAnEarlierOneFromAnotherThread() {
    var loop = new DefaultEventLoop();
    var environment =
        new LoopEnvironment(loop, Transport.of(NioSocketChannel.class, () -> "token", false, null));
    var order = new ArrayList<String>();
    var earlierWasCalled = new CompletableFuture<Boolean>();
    var laterHasRun = new CompletableFuture<Boolean>();

    environment.run(
        () -> {
          earlierWasCalled.join();
          environment.run(() -> laterHasRun.complete(order.add("later")));
        });
    earlierWasCalled.complete(environment.run(() -> order.add("earlier")));

    assertThat(laterHasRun).succeedsWithin(Duration.ofMinutes(1));
    loop.shutdownGracefully(0, 1, TimeUnit.MINUTES).syncUninterruptibly();
    assertThat(order).containsExactly("earlier", "later");
  }
}
