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

/** A client's watch, which can be cancelled even while its board is still being resolved. */
final class WatchRequest implements Service.Watch {
  /** How often a local watch checks for a replica that the roster says should be here. */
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
  private boolean isMirrorCatchingUp;
  private boolean isMirrorCaughtUp;

  WatchRequest(
      OptionalLong after, long deadlineNanos, Consumer<Reply> reply, Consumer<Event> events) {
    this.after = after;
    this.deadlineNanos = deadlineNanos;
    this.reply = reply;
    this.events =
        event -> {
          if (Event.Stalled.isFarAhead(event)) {
            cancel();
            events.accept(new Event.Ended(event.board(), true));
          } else {
            events.accept(event);
          }
        };
  }

  /** Watches through any member that can serve. */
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
      setSource(opened);
    }
  }

  /**
   * Watches this server's own replica, whatever its status later becomes. A replica that has not
   * caught up may have been replaced while the server was down, and the mirror on disk would not
   * show that. The answer therefore waits until either the replica or the mirror has caught up
   * (promise 6).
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
    if (route.roster().laneOn(self) == null) {
      answer(
          new Answer.Invalid(
              Answer.Invalid.Reason.NOT_A_REPLICA,
              self
                  + " has no replica of "
                  + route.board()
                  + "; ask one of "
                  + route.roster().servers()));
    } else if (!route.roster().contains(self)) {
      answer(RoutingRefusals.catchingUp(self + " is rebuilding its replica of " + route.board()));
    } else if (replica != null
        && replica.seemsDeleted()
        && deadlines.nanos() + POLL_NANOS < deadlineNanos) {
      replica.confirmDeletion(
          isDeleted -> {
            if (isDeleted) {
              answer(Answer.Invalid.deleted(route.board()));
            } else {
              deadlines.after(
                  POLL_NANOS, () -> beginLocally(route, self, resolver, boards, deadlines));
            }
          });
    } else if (replica != null
        && !replica.seemsDeleted()
        && (isMirrorCaughtUp || replica.group().status() != Group.Status.CATCHING_UP)) {
      setSource(replica.watch(after, event -> onLocalEvent(route.board(), event)));
      answer(new Answer.Watching());
      reportSlowCatchUp(route.board(), replica, deadlines);
    } else if (deadlines.nanos() + POLL_NANOS < deadlineNanos) {
      catchUpMirror(resolver);
      deadlines.after(POLL_NANOS, () -> beginLocally(route, self, resolver, boards, deadlines));
    } else {
      answer(RoutingRefusals.catchingUp(self + " has yet to catch up with " + route.board()));
    }
  }

  private void catchUpMirror(BoardResolver resolver) {
    if (!isMirrorCatchingUp) {
      isMirrorCatchingUp = true;
      resolver.catchUp(
          deadlineNanos, () -> isMirrorCaughtUp = true, () -> isMirrorCatchingUp = false);
    }
  }

  /**
   * Reports a stall if the replica takes long to catch up, as it does in a minority partition.
   * Until it has caught up, a replica emits no events and may not know its name, so the watcher
   * could mistake it for an idle board.
   */
  private void reportSlowCatchUp(String name, Board replica, TimeoutQueue deadlines) {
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
            reportSlowCatchUp(name, replica, deadlines);
          });
    } else if (toldCatchingUp) {
      toldCatchingUp = false;
      events.accept(new Event.Live(name));
    }
  }

  /**
   * Forwards an event. Once the replica itself reports a stall, it will also report the end of that
   * stall.
   */
  private void onLocalEvent(String name, Event event) {
    if (event instanceof Event.Ended || event instanceof Event.Deleted) {
      cancelled = true;
      events.accept(
          new Event.Ended(name)); // A replica that is erased while still empty has no name.
    } else if (toldCatchingUp
        && event instanceof Event.Stalled
        && !Event.Stalled.isFarAhead(event)) {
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

  @Override
  public void setPaused(boolean isPaused) {
    if (source != null) {
      source.setPaused(isPaused);
    }
  }

  private void setSource(Service.Watch opened) {
    source = opened;
    if (cancelled) {
      opened.cancel();
    }
  }
}
