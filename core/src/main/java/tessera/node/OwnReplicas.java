package tessera.node;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.api.Reply;
import tessera.api.Service;
import tessera.api.Siblings;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.discovery.BoardResolver;
import tessera.routing.Route;
import tessera.routing.TimeoutQueue;

/**
 * Serves the requests for this very server's replica of a board, on whichever lane that is. Each
 * lane speaks for itself, because another may know only an outdated roster, or none at all while
 * the server is cut off.
 */
final class OwnReplicas {
  private static final long SAMPLE_LOOKUP_NANOS = SECONDS.toNanos(3);

  /** A lane's tie to a board. The lane with the last of these answers for the server. */
  private enum Tie {
    NONE,
    CANNOT_TELL,
    HAS_REPLICA,
    ON_ROSTER
  }

  private record Claim(int lane, Tie tie, @Nullable Answer failure) {}

  private final ServerId self;
  private final Siblings<OwnReplicas> lanes;
  private final BoardResolver resolver;
  private final BoardTable boards;
  private final TimeoutQueue deadlines;

  OwnReplicas(
      ServerId self,
      Siblings<OwnReplicas> lanes,
      BoardResolver resolver,
      BoardTable boards,
      TimeoutQueue deadlines) {
    this.self = self;
    this.lanes = lanes;
    this.resolver = resolver;
    this.boards = boards;
    this.deadlines = deadlines;
  }

  /** Begins a {@linkplain Service#watch local watch}. */
  Service.Watch watch(
      String board,
      OptionalLong after,
      long deadlineNanos,
      Consumer<Reply> reply,
      Consumer<Event> events) {
    var watch = new LocalWatch(board, after, deadlineNanos, reply, events);
    findLane(board, deadlineNanos, watch::beginOn, why -> reply.accept(new Reply(why, null)));
    return watch;
  }

  /** See {@link Service#sample}. */
  void sample(String board, OptionalLong at, Consumer<Answer> answer) {
    findLane(
        board,
        deadlines.nanos() + SAMPLE_LOOKUP_NANOS,
        lane -> {
          Consumer<Answer> back = lanes.callbackFrom(lane, answer);
          lanes.tell(lane, holder -> holder.sampleHere(board, at, back));
        },
        answer);
  }

  private void sampleHere(String board, OptionalLong at, Consumer<Answer> answer) {
    resolver.resolve(
        board,
        deadlines.nanos() + SAMPLE_LOOKUP_NANOS,
        route -> {
          Board replica = boards.get(route.group());
          if (replica != null) {
            replica.sample(at, answer);
          } else {
            answer.accept(
                new Answer.Invalid(
                    Answer.Invalid.Reason.NOT_A_REPLICA, self + " has no replica of " + board));
          }
        },
        answer);
  }

  /** A lane that is on the roster does not wait for the others, whose lookups may time out. */
  private void findLane(
      String board, long deadlineNanos, IntConsumer found, Consumer<Answer> failed) {
    Route known = resolver.known(board);
    if (lanes.count() == 1 || (known != null && tieTo(known) == Tie.ON_ROSTER)) {
      found.accept(lanes.own());
      return;
    }
    var search = new Search(found, failed);
    long timeoutNanos = deadlineNanos - deadlines.nanos(); // Each lane has its own clock.
    for (int lane = 0; lane < lanes.count(); lane++) {
      Consumer<Claim> back = lanes.callbackFrom(lane, search::onClaim);
      lanes.tell(lane, other -> other.claim(board, timeoutNanos, back));
    }
  }

  private void claim(String board, long timeoutNanos, Consumer<Claim> claim) {
    resolver.resolve(
        board,
        deadlines.nanos() + timeoutNanos,
        route -> claim.accept(new Claim(lanes.own(), tieTo(route), null)),
        failure -> {
          Tie tie = failure instanceof Answer.Invalid ? Tie.NONE : Tie.CANNOT_TELL;
          claim.accept(new Claim(lanes.own(), tie, failure));
        });
  }

  private Tie tieTo(Route route) {
    Route latest = resolver.latest(route);
    if (latest != null && latest.roster().contains(self)) {
      return Tie.ON_ROSTER;
    }
    return boards.get(route.group()) != null ? Tie.HAS_REPLICA : Tie.NONE;
  }

  private final class Search {
    private final List<Claim> claims = new ArrayList<>();
    private final IntConsumer found;
    private final Consumer<Answer> failed;
    private boolean isOver;

    Search(IntConsumer found, Consumer<Answer> failed) {
      this.found = found;
      this.failed = failed;
    }

    void onClaim(Claim claim) {
      claims.add(claim);
      if (!isOver && (claim.tie() == Tie.ON_ROSTER || claims.size() == lanes.count())) {
        isOver = true;
        Claim best = claims.stream().max(Comparator.comparing(Claim::tie)).orElseThrow();
        if (best.failure() != null) {
          failed.accept(best.failure());
        } else {
          found.accept(best.lane());
        }
      }
    }
  }

  private final class LocalWatch implements Service.Watch {
    private final String board;
    private final OptionalLong after;
    private final long deadlineNanos;
    private final Consumer<Reply> reply;
    private final Consumer<Event> events;
    private Consumer<Consumer<Service.Watch>> toSource = unused -> {};
    private boolean isCancelled;
    private boolean maySearchAgain = lanes.count() > 1;

    /** Owned by the lane that holds the replica. */
    private Service.Watch source = () -> {};

    LocalWatch(
        String board,
        OptionalLong after,
        long deadlineNanos,
        Consumer<Reply> reply,
        Consumer<Event> events) {
      this.board = board;
      this.after = after;
      this.deadlineNanos = deadlineNanos;
      this.reply = reply;
      this.events = events;
    }

    void beginOn(int lane) {
      long timeoutNanos = deadlineNanos - deadlines.nanos();
      Consumer<Reply> answer = lanes.callbackFrom(lane, this::onReply);
      Consumer<Event> feed = lanes.callbackFrom(lane, this::onEvent);
      lanes.tell(lane, it -> source = it.watchHere(board, after, timeoutNanos, answer, feed));
      toSource = action -> lanes.tell(lane, unused -> action.accept(source));
      if (isCancelled) {
        cancel();
      }
    }

    /** The board may have come to a sibling while the chosen lane was catching up. */
    private void onReply(Reply given) {
      if (maySearchAgain
          && given.answer() instanceof Answer.Invalid invalid
          && invalid.reason() == Answer.Invalid.Reason.NOT_A_REPLICA) {
        maySearchAgain = false;
        findLane(board, deadlineNanos, this::beginOn, unused -> reply.accept(given));
      } else {
        reply.accept(given);
      }
    }

    private void onEvent(Event event) {
      if (!isCancelled) {
        events.accept(event);
      }
    }

    @Override
    public void cancel() {
      isCancelled = true;
      toSource.accept(Service.Watch::cancel);
    }

    @Override
    public void setPaused(boolean isPaused) {
      toSource.accept(watch -> watch.setPaused(isPaused));
    }
  }

  private Service.Watch watchHere(
      String board,
      OptionalLong after,
      long timeoutNanos,
      Consumer<Reply> reply,
      Consumer<Event> events) {
    long deadlineNanos = deadlines.nanos() + timeoutNanos;
    var watch = new WatchRequest(after, deadlineNanos, reply, events);
    resolver.resolve(
        board,
        deadlineNanos,
        route -> watch.beginLocally(route, self, resolver, boards, deadlines),
        watch::answer);
    return watch;
  }
}
