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
import tessera.board.BoardTable;
import tessera.discovery.BoardResolver;
import tessera.group.api.Group;
import tessera.routing.Route;
import tessera.routing.Router;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;

/** A client's watch, which can be cancelled also while its board is still being looked for. */
final class WatchRequest implements Service.Watch {
  /** How often a local watch looks for a replica that the roster promises. */
  private static final long POLL_NANOS = MILLISECONDS.toNanos(20);

  private static final long CATCH_UP_PATIENCE_NANOS = MILLISECONDS.toNanos(1_500);

  private final OptionalLong after;
  private final long deadlineNanos;
  private final Consumer<Reply> reply;
  private final Consumer<Event> events;
  private Service.@Nullable Watch source;
  private int attempts;
  private boolean cancelled;
  private boolean toldCatchingUp;
  private boolean isLevelling;
  private boolean isMirrorLevel;

  WatchRequest(
      OptionalLong after, long deadlineNanos, Consumer<Reply> reply, Consumer<Event> events) {
    this.after = after;
    this.deadlineNanos = deadlineNanos;
    this.reply = reply;
    this.events = events;
  }

  /** Draws on whichever member can serve. */
  void beginAnywhere(Route route, Router router, BoardResolver resolver) {
    Consumer<Answer> first =
        given -> {
          if (given instanceof Answer.Refused refused) {
            resolver.reconsider(
                route,
                refused,
                deadlineNanos,
                other -> beginAnywhere(other, router, resolver),
                this::answer);
          } else {
            answer(given);
          }
        };
    int attempt = ++attempts;
    Service.Watch opened =
        router.watch(route, resolver::latest, after, deadlineNanos, first, events);
    if (attempt == attempts) {
      draw(opened);
    }
  }

  /**
   * Draws on this server's own replica, through all its ups and downs. One that has yet to catch up
   * may have been replaced while its server was down, and the mirror on its disk knows no better.
   * So the answer waits until the replica has caught up, or the mirror has (promise 6).
   */
  void beginLocally(
      Route first,
      ServerId self,
      BoardResolver resolver,
      BoardTable boards,
      TimeoutQueue deadlines) {
    Route route = resolver.latest(first);
    if (route == null) {
      answer(BoardResolver.noSuchBoard(first.board()));
      return;
    }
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
    } else if (replica != null
        && (isMirrorLevel || replica.group().status() != Group.Status.CATCHING_UP)) {
      draw(replica.watch(after, event -> onLocalEvent(route.board(), event)));
      answer(new Answer.Watching());
      mindCatchingUp(route.board(), replica, deadlines);
    } else if (deadlines.nanos() + POLL_NANOS < deadlineNanos) {
      levelMirror(resolver);
      deadlines.after(POLL_NANOS, () -> beginLocally(route, self, resolver, boards, deadlines));
    } else {
      answer(RoutingRefusals.catchingUp(self + " has yet to catch up with " + route.board()));
    }
  }

  private void levelMirror(BoardResolver resolver) {
    if (!isLevelling) {
      isLevelling = true;
      resolver.catchUp(deadlineNanos, () -> isMirrorLevel = true, () -> isLevelling = false);
    }
  }

  /**
   * A replica is silent until it has caught up, and may not even know its name. If that lasts, as
   * it does on a minority side, the watcher must not take it for a quiet board.
   */
  private void mindCatchingUp(String name, Board replica, TimeoutQueue deadlines) {
    Group.Status status = replica.group().status();
    if (cancelled) {
      return;
    }
    if (status == Group.Status.CATCHING_UP || (toldCatchingUp && status != Group.Status.MEMBER)) {
      deadlines.after(
          CATCH_UP_PATIENCE_NANOS,
          () -> {
            if (!cancelled
                && !toldCatchingUp
                && replica.group().status() == Group.Status.CATCHING_UP) {
              toldCatchingUp = true;
              events.accept(
                  new Event.Stalled(
                      name, "this server's replica has yet to catch up with its group"));
            }
            mindCatchingUp(name, replica, deadlines);
          });
    } else if (toldCatchingUp) {
      toldCatchingUp = false;
      events.accept(new Event.Live(name));
    }
  }

  /** Once the replica says that it is stalled, it will also say when that ends. */
  private void onLocalEvent(String name, Event event) {
    if (event instanceof Event.Ended) {
      cancelled = true;
      events.accept(
          new Event.Ended(name)); // A replica that is erased while still empty has no name.
    } else if (toldCatchingUp && event instanceof Event.Stalled) {
      toldCatchingUp = false;
    } else {
      events.accept(event);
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
