package tessera.board;

import static tessera.base.Invariants.invariant;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.app.App;
import tessera.base.Metrics;
import tessera.group.Group;
import tessera.group.GroupId;
import tessera.liveness.Liveness;
import tessera.log.Log;
import tessera.runtime.Clock;
import tessera.runtime.Workers;

/** The table of this server's replicas, and what they share. */
public final class Boards {
  private final Shared shared;
  private final Census census;
  private final Map<GroupId, Board> byId = new LinkedHashMap<>();
  private final List<Consumer<Board>> listeners = new ArrayList<>();

  public Boards(
      List<App> apps,
      Log log,
      Liveness liveness,
      Courier courier,
      Workers workers,
      Clock clock,
      Metrics metrics) {
    this.census = new Census(metrics);
    this.shared =
        new Shared(
            new Apps(apps),
            log,
            clock,
            new FloorClock(liveness, clock),
            courier,
            workers,
            Counters.in(metrics),
            new LastShown());
  }

  /** Makes the application of a replica that has just come to be. */
  public Board open(Group group) {
    var board = new Board(group, shared, this::tellListeners);
    invariant(byId.put(group.id(), board) == null, "a server has one replica of a group");
    census.note(group.id(), Group.Status.CATCHING_UP);
    return board;
  }

  public @Nullable Board get(GroupId id) {
    return byId.get(id);
  }

  /** A live view, in the order of opening: copy it in order to close boards while going round. */
  public Collection<Board> all() {
    return Collections.unmodifiableCollection(byId.values());
  }

  /** Erases a dissolved group's history, ends its watches, and answers its requests. */
  public void close(GroupId id) {
    Board board = byId.remove(id);
    if (board != null) {
      board.close();
      census.forget(id);
    }
  }

  /** The listener is told after a board is created or restored, gets a view, or changes status. */
  public void addListener(Consumer<Board> listener) {
    listeners.add(listener);
  }

  private void tellListeners(Board board) {
    census.note(board.group().id(), board.group().status());
    listeners.forEach(listener -> listener.accept(board));
  }
}
