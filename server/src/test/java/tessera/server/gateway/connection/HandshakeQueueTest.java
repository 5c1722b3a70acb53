package tessera.server.gateway.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

final class HandshakeQueueTest {
  private final Queue<Runnable> threads = new ArrayDeque<>();
  private final List<String> served = new ArrayList<>();
  private long nanos;
  private final HandshakeQueue queue = new HandshakeQueue(threads::add, 2, 3, () -> nanos);

  private final class Client implements HandshakeQueue.Connection {
    final String name;
    final Executor steps = queue.executorFor(this);
    boolean isOpen = true;

    Client(String name) {
      this.name = name;
    }

    Client step() {
      steps.execute(() -> served.add(name));
      return this;
    }

    @Override
    public boolean isOpen() {
      return isOpen;
    }

    @Override
    public void close() {
      isOpen = false;
    }
  }

  private void runThreads() {
    while (!threads.isEmpty()) {
      threads.remove().run();
    }
  }

  @Test
  void aHandshakeThatHasBegunGoesFirstAndThenTheNewest() {
    Client begun = new Client("begun").step();
    runThreads();
    served.clear();

    new Client("old").step();
    begun.step();
    new Client("new").step();
    assertThat(threads).hasSize(2);
    runThreads();

    assertThat(served).containsExactly("begun", "new", "old");
  }

  @Test
  void nothingIsSignedForAClientThatHasLeftOrHasWaitedTooLong() {
    Client late = new Client("late").step();
    nanos += HandshakeQueue.MAX_WAIT_NANOS;
    new Client("left").step().close();
    new Client("prompt").step();
    nanos++;
    runThreads();

    assertThat(served).containsExactly("prompt");
    assertThat(late.isOpen).isFalse();
  }

  @Test
  void aFullQueueClosesItsOldestConnection() {
    Client oldest = new Client("a").step();
    List.of("b", "c", "d").forEach(name -> new Client(name).step());
    assertThat(oldest.isOpen).isFalse();
    runThreads();

    assertThat(served).containsExactly("d", "c", "b");
  }
}
