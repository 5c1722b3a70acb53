package tessera.sim.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.base.ServerId;
import tessera.sim.check.Tag;
import tessera.sim.world.Connection;

/** A client's watch of a board, which reconnects through any server that accepts it. */
public final class SimulatedWatch {
  private final SimulatedFleet fleet;
  private final SimulatedClient planner;
  private final SimulatedBoard board;
  private final boolean local;

  private final List<Event> events = new ArrayList<>();
  private OptionalLong seq;
  private @Nullable Connection connection;
  private int generation;
  private int failures;
  private boolean live;
  private boolean isOver;
  private List<Event.Held> pending = List.of();

  SimulatedWatch(
      SimulatedFleet fleet,
      SimulatedClient planner,
      SimulatedBoard board,
      OptionalLong after,
      boolean local) {
    this.fleet = fleet;
    this.planner = planner;
    this.board = board;
    this.seq = after;
    this.local = local;
  }

  /** All that it has been shown, through any server. */
  public List<Event> events() {
    return List.copyOf(events);
  }

  /** The holds that its present server last told it of. */
  public List<Tag> pending() {
    return pending.stream().map(held -> Tag.firstIn(held.opsJson())).toList();
  }

  /**
   * Whether it is watching, is neither "stalled" nor shown a hold, and has seen every edit. Or else
   * it has been told that its board, or its local replica, is gone.
   */
  public boolean isUpToDate() {
    return isOver
        || (!board.isDeleted()
            && live
            && pending.isEmpty()
            && seq.equals(OptionalLong.of(board.seq())));
  }

  /** Leaves its present server, if it has one, and goes on through this one from where it is. */
  public void reconnect(ServerId server) {
    close();

    if (isOver) {
      return;
    }
    connection = fleet.server(server).connect(this::onFailed).orElse(null);
    if (connection == null) {
      onFailed();
    } else {
      connection.watch(board.name(), seq, local, this::onAnswer, this::onEvent);
    }
  }

  public void close() {
    generation++;
    live = false;
    pending = List.of();
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  private void onAnswer(Answer answer) {
    if (answer instanceof Answer.Watching) {
      live = true;
      failures = 0;
    } else {
      isOver = board.isDeleted() && answer instanceof Answer.Invalid;
      onFailed();
    }
  }

  private void onEvent(Event event) {
    events.add(event);
    if (event instanceof Event.Snapshot snapshot) {
      seq = OptionalLong.of(snapshot.seq());
      pending = snapshot.pending();
    } else if (event instanceof Event.Pending holds) {
      pending = holds.pending();
    } else if (event instanceof Event.Edit edit) {
      seq = OptionalLong.of(edit.seq());
    } else if (event instanceof Event.Ended) {
      isOver = local;
      onFailed();
    } else if (!(event instanceof Event.View)) {
      live = event instanceof Event.Live;
    }
  }

  private void onFailed() {
    close();
    int failedGeneration = generation;
    planner.retry(
        ++failures,
        server -> {
          if (generation == failedGeneration) {
            reconnect(server);
          }
        });
  }

  @Override
  public String toString() {
    return "a "
        + (live ? "live" : "stalled or unconnected")
        + (local ? " local" : "")
        + " watch of "
        + board
        + " at "
        + seq
        + " of "
        + board.seq()
        + (pending.isEmpty() ? "" : " that is shown " + pending() + " as pending")
        + (connection == null ? "" : " via " + connection.server());
  }
}
