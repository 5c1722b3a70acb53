package tessera.bench.load;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tessera.client.Event;

/**
 * One watch of a {@link LeanPlanner}, which resumes after the last {@code seq} that it was given.
 */
final class LeanWatch extends LeanRequest {
  final CompletableFuture<LeanLink> accepted = new CompletableFuture<>();

  private final String id;
  private final int idHash;
  private final Consumer<Event> checker;
  private long seq = OrderChecker.FIRST_SEQ;

  LeanWatch(LeanPlanner planner, Board board) {
    super(planner, board);
    this.id = board.id();
    this.idHash = id.hashCode();
    this.checker = board.orderChecker.newWatcher(System::nanoTime);
  }

  /** Takes the event if it is about this board. The hash spares a look at other boards' names. */
  boolean offer(LeanMessage message) {
    if (idHash != message.board.hashCode() || !id.equals(message.board)) {
      return false;
    }
    Event event = message.toEvent();
    if (event != null) {
      seq = message.seq;
      checker.accept(event);
    }
    return true;
  }

  @Override
  String toJson(long ref, long serverMillis) {
    return "{\"type\":\"watch\",\"ref\":%s,\"board\":\"%s\",\"after\":%s}".formatted(ref, id, seq);
  }

  @Override
  void onOutcome(LeanLink link, LeanMessage answer) {
    if (answer.status.equals("ok")) {
      link.attach(this);
    } else {
      checker.accept(new Event.Ended(id, answer.reason, answer.message));
    }
    accepted.complete(link);
  }
}
