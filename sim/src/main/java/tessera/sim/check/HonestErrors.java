package tessera.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static tessera.sim.check.Violation.require;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Request;

/**
 * {@code invalid} tells a client to give up, so it must be deserved. Simulated requests are all
 * well formed and allowed, which leaves few excuses: above all, no 404 after a 201.
 */
public final class HonestErrors implements Observer {
  /** What a true wall clock reads when a simulation begins. */
  public static final long EPOCH_MILLIS = 1_800_000_000_000L;

  private static final String PROMISE = "a request is invalid only for a true reason";
  private static final long REMEMBERED_MILLIS = 300_000;
  private static final long AHEAD_MILLIS = 60_000;

  private final Witness witness;
  private final LongSupplier nanos;
  private final Map<String, Set<List<Object>>> settingsAsked = new HashMap<>();
  private final Set<String> announced = new HashSet<>();

  /** The boards that an operator has asked to delete, which may therefore be gone. */
  private final Set<String> doomed = new HashSet<>();

  private final Map<Object, Set<String>> announcedWhenAsked = new HashMap<>();
  private final Map<String, Long> settledByClient = new HashMap<>();

  /** The latest {@code at} of the multi-board edits that a board was to decide. */
  private final Map<String, Long> latestDecidedAt = new HashMap<>();

  /** A board cannot tell an edit up to this {@code at} from one that its forebear decided. */
  private final Map<String, Long> inheritedFloors = new HashMap<>();

  private long slowestClockMillis;
  private long fastestClockMillis;

  HonestErrors(Witness witness, LongSupplier nanos) {
    this.witness = witness;
    this.nanos = nanos;
  }

  @Override
  public void onClockSet(long offsetMillis) {
    slowestClockMillis = Math.min(slowestClockMillis, offsetMillis);
    fastestClockMillis = Math.max(fastestClockMillis, offsetMillis);
  }

  @Override
  public void onNameReused(String board) {
    doomed.remove(board);
    announced.remove(board);
    announcedWhenAsked.values().forEach(boards -> boards.remove(board));
    inheritedFloors.put(board, latestDecidedAt.getOrDefault(board, 0L));
  }

  @Override
  public void onSent(Call call) {
    if (call.request() instanceof Command.Delete delete) {
      doomed.add(delete.board());
    }
    announcedWhenAsked.put(call.id(), new HashSet<>(announced));
    if (call.request() instanceof Request.Edit edit) {
      settledByClient.merge(edit.client(), edit.settled(), Math::max);
      if (edit.parts().size() > 1) {
        latestDecidedAt.merge(Collections.min(Witness.boardsOf(edit)), edit.atMillis(), Math::max);
      }
    } else if (call.request() instanceof Request.CreateBoard create) {
      settingsAsked
          .computeIfAbsent(create.board(), unused -> new HashSet<>())
          .add(
              List.of(
                  create.replicas(),
                  create.affinity(),
                  create.servers(),
                  new String(create.initJson(), UTF_8)));
    }
  }

  @Override
  public void onWatch(Watcher watcher) {
    announcedWhenAsked.put(watcher, new HashSet<>(announced));
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    Set<String> boards = boundToExist(call.id());
    if (answer instanceof Answer.Created && call.request() instanceof Request.CreateBoard create) {
      announced.add(create.board());
    } else if (answer instanceof Answer.Invalid invalid) {
      require(isDeserved(call, invalid.reason(), boards), PROMISE, "%s got %s", call, invalid);
    }
  }

  @Override
  public void onWatchAnswered(Watcher watcher, Answer answer) {
    Set<String> boards = boundToExist(watcher);
    if (answer instanceof Answer.Invalid invalid) {
      boolean deserved =
          switch (invalid.reason()) {
            case NO_SUCH_BOARD -> !boards.contains(watcher.board());
            case NOT_A_REPLICA ->
                watcher.local()
                    && (!boards.contains(watcher.board())
                        || witness.hasEverLacked(watcher.board(), watcher.server()));
            default -> false;
          };
      require(deserved, PROMISE, "%s got %s", watcher, invalid);
    }
  }

  private Set<String> boundToExist(Object asker) {
    var boards = new HashSet<>(requireNonNullElse(announcedWhenAsked.remove(asker), announced));
    boards.removeAll(doomed);
    return boards;
  }

  /** Whether a board may by now turn the edit away as {@code settled} or {@code expired}. */
  boolean mayBeStale(Request.Edit edit) {
    return isSettled(edit) || mayHaveExpired(edit);
  }

  private boolean isSettled(Request.Edit edit) {
    return edit.n() <= settledByClient.getOrDefault(edit.client(), 0L);
  }

  private boolean mayHaveExpired(Request.Edit edit) {
    return edit.atMillis() + REMEMBERED_MILLIS <= millisAt(nanos.getAsLong()) + fastestClockMillis
        || (edit.parts().size() > 1
            && edit.atMillis()
                <= inheritedFloors.getOrDefault(Collections.min(Witness.boardsOf(edit)), 0L));
  }

  private boolean isDeserved(Call call, Answer.Invalid.Reason reason, Set<String> boards) {
    if (call.request() instanceof Request.Edit edit) {
      return switch (reason) {
        case NO_SUCH_BOARD ->
            edit.parts().stream().anyMatch(part -> !boards.contains(part.board()));
        case SETTLED -> isSettled(edit);
        case EXPIRED -> mayHaveExpired(edit);
        case MALFORMED ->
            edit.atMillis() - AHEAD_MILLIS >= millisAt(call.sentNanos()) + slowestClockMillis;
        default -> false;
      };
    }
    boolean notFound = reason == Answer.Invalid.Reason.NO_SUCH_BOARD;
    if (call.request() instanceof Request.Read read) {
      return notFound && !boards.contains(read.board());
    }
    if (call.request() instanceof Request.ReadCut cut) {
      return notFound && !boards.containsAll(cut.boards());
    }
    if (call.request() instanceof Request.History history) {
      return reason == Answer.Invalid.Reason.GONE
          || (notFound && !boards.contains(history.board()));
    }
    if (call.request() instanceof Command command) {
      // Whether the fleet could have carried it out is for each story to say.
      return !(notFound
          && command instanceof Command.Resize resize
          && boards.contains(resize.board()));
    }
    return call.request() instanceof Request.CreateBoard create
        && switch (reason) {
          // It may ask for servers that have not joined yet.
          case MALFORMED -> !boards.contains(create.board());
          case CONFLICT -> settingsAsked.getOrDefault(create.board(), Set.of()).size() > 1;
          default -> false;
        };
  }

  private static long millisAt(long nanos) {
    return EPOCH_MILLIS + nanos / 1_000_000;
  }
}
