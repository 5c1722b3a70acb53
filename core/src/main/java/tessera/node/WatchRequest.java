package tessera.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Reply;
import tessera.api.Service;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.Boards;
import tessera.routing.Deadlines;
import tessera.routing.Refusals;
import tessera.routing.Route;
import tessera.routing.Router;

/** A client's watch, which can be cancelled also while its board is still being looked for. */
final class WatchRequest implements Service.Watch {
  /** How often a local watch looks for a replica that the roster promises. */
  private static final long POLL_NANOS = MILLISECONDS.toNanos(20);

  private final OptionalLong after;
  private final long deadlineNanos;
  private final Consumer<Reply> reply;
  private final Consumer<Event> events;
  private Service.@Nullable Watch source;
  private boolean cancelled;

  WatchRequest(
      OptionalLong after, long deadlineNanos, Consumer<Reply> reply, Consumer<Event> events) {
    this.after = after;
    this.deadlineNanos = deadlineNanos;
    this.reply = reply;
    this.events = events;
  }

  /** Draws on whichever member can serve. */
  void beginAnywhere(Route route, Router router) {
    draw(router.watch(route, after, deadlineNanos, this::answer, events));
  }

  /** Draws on this server's own replica, through all its ups and downs. */
  void beginLocally(Route route, ServerId self, Boards boards, Deadlines deadlines) {
    Board replica = boards.get(route.group());
    if (route.roster().rankOf(self) < 0) {
      answer(
          new Answer.Invalid(
              Answer.Invalid.Reason.NOT_A_REPLICA,
              self
                  + " has no replica of "
                  + route.board()
                  + "; ask one of "
                  + route.roster().servers()));
    } else if (replica != null) {
      draw(replica.watch(after, events));
      answer(new Answer.Watching());
    } else if (deadlines.nanos() + POLL_NANOS < deadlineNanos) {
      deadlines.after(POLL_NANOS, () -> beginLocally(route, self, boards, deadlines));
    } else {
      answer(Refusals.catchingUp(self + " has no copy of " + route.board() + " yet"));
    }
  }

  void answer(Answer answer) {
    reply.accept(new Reply(answer, null));
  }

  @Override
  public void cancel() {
    cancelled = true;
    if (source != null) {
      source.cancel();
    }
  }

  private void draw(Service.Watch opened) {
    source = opened;
    if (cancelled) {
      opened.cancel();
    }
  }
}
