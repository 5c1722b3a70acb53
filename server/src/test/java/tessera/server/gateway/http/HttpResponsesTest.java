package tessera.server.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Reply;
import tessera.app.StateHash;

final class HttpResponsesTest {
  private static final int MIB = 1 << 20;

  @Test
  void encodingALargeAnswerTakesNoCopyOfItOnTheHeap() {
    var board = new Event.Snapshot("north", 7, StateHash.ZERO, 3, new byte[MIB], List.of());
    var reply = new Reply(new Answer.Cut(Collections.nCopies(8, board)), null);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    HttpResponses.of(reply).release(); // This loads the classes.
    long before = threads.getCurrentThreadAllocatedBytes();

    HttpResponses.of(reply).release();

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(MIB);
  }
}
