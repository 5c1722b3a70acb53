package tessera.server.runtime;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.api.CatalogRequest;
import tessera.api.PastRequest;
import tessera.api.Request;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.group.api.GroupId;

/**
 * Says which of a server's lanes should take a request: the one with the board's replica, since any
 * other would forward it. Every lane gives the right answer, so a stale choice costs only time. Any
 * thread may ask.
 */
final class BoardLanes {
  private record Holder(int lane, GroupId group) {}

  private final int lanes;

  /** The latest comes first. A name has several only while a replica or a board is replaced. */
  private final Map<String, List<Holder>> holders = new ConcurrentHashMap<>();

  BoardLanes(int lanes) {
    this.lanes = lanes;
  }

  /** Keeps track of one lane's replicas. Call it before that lane runs. */
  void follow(int lane, BoardTable boards) {
    if (lanes == 1) {
      return;
    }
    var names = new HashMap<GroupId, String>();
    Consumer<Board> note =
        board -> {
          GroupId group = board.group().id();
          if (board.isCreated() && names.putIfAbsent(group, board.name()) == null) {
            holders.merge(
                board.name(),
                List.of(new Holder(lane, group)),
                (old, added) -> Stream.concat(added.stream(), old.stream()).toList());
          }
        };
    boards.all().forEach(note);
    boards.addListener(note);
    boards.addCloseListener(
        group -> {
          String name = names.remove(group);
          if (name != null) {
            forget(name, new Holder(lane, group));
          }
        });
  }

  private void forget(String board, Holder gone) {
    holders.computeIfPresent(
        board,
        (unused, all) ->
            all.size() == 1 ? null : all.stream().filter(it -> !it.equals(gone)).toList());
  }

  /** The boards of other servers are spread over all lanes, and each keeps to one. */
  int laneFor(String board) {
    if (lanes == 1) {
      return 0;
    }
    List<Holder> found = holders.get(board);
    return found != null ? found.get(0).lane() : Math.floorMod(board.hashCode(), lanes);
  }

  int laneFor(Request request) {
    if (request instanceof Request.Edit edit) {
      return laneFor(firstLocalBoardOf(edit.parts()));
    } else if (request instanceof Request.Read read) {
      return laneFor(read.board());
    } else if (request instanceof CatalogRequest.Changes changes) {
      return Math.floorMod(
          changes.selection().glob().hashCode() + changes.selection().part().index(), lanes);
    } else if (request instanceof PastRequest past) {
      return laneFor(past.board());
    }
    return request instanceof Request.History history ? laneFor(history.board()) : 0;
  }

  /** Returns the last board if none is here. */
  private String firstLocalBoardOf(List<Request.Part> parts) {
    int index = 0;
    while (index < parts.size() - 1 && !holders.containsKey(parts.get(index).board())) {
      index++;
    }
    return parts.get(index).board();
  }
}
