package tessera.node;

import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;
import tessera.api.Siblings;
import tessera.runtime.Clock;

/** A lane's way to its server's {@link Host}. The first lane calls it at once. */
record HostLink(Siblings<Lane> lanes, Clock clock) {
  /** See {@link Host#submit}. */
  void submit(Request request, long deadlineNanos, Consumer<Answer> answer) {
    long timeoutNanos = deadlineNanos - clock.nanos(); // Each lane has its own clock.
    Consumer<Answer> back = lanes.callbackFrom(0, answer);
    lanes.tell(
        0,
        first -> first.host().submit(request, first.stack().clock().nanos() + timeoutNanos, back));
  }

  /** See {@link Host#serve}. */
  void serve(Command command, Consumer<Answer> answer) {
    Consumer<Answer> back = lanes.callbackFrom(0, answer);
    lanes.tell(0, first -> first.host().serve(command, back));
  }
}
