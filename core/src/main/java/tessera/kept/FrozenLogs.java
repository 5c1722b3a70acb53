package tessera.kept;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import tessera.api.KeptCopyName;
import tessera.base.ServerId;
import tessera.board.Board;
import tessera.board.BoardTable;
import tessera.directory.DirectoryApp;
import tessera.group.api.GroupId;
import tessera.group.api.SetAsideCopy;
import tessera.log.Ledger;
import tessera.log.Log;

/** Presents the logs of this server's frozen replicas as kept copies. */
public record FrozenLogs(ServerId self, BoardTable boards, Log log) {
  /** Names the frozen replicas of the boards whose own names have this prefix. */
  Map<String, GroupId> byName(String prefix) {
    var names = new LinkedHashMap<String, GroupId>();
    boards.frozen().stream()
        .filter(board -> !board.group().id().equals(DirectoryApp.GROUP))
        .filter(board -> board.name().startsWith(prefix))
        .forEach(board -> names.put(nameOf(board), board.group().id()));
    return names;
  }

  /** Runs the listener whenever a replica that is or was frozen has changed, or is erased. */
  void follow(Runnable listener) {
    var known = new HashSet<GroupId>();
    Consumer<GroupId> review =
        id -> {
          if (isSuperseded(id)) {
            known.add(id);
            listener.run();
          } else if (known.remove(id)) {
            listener.run();
          }
        };
    boards.addListener(board -> review.accept(board.group().id()));
    boards.addCloseListener(review);
  }

  boolean isSuperseded(GroupId id) {
    Board replica = boards.get(id);
    return replica != null && replica.group().isSuperseded();
  }

  /** Returns the name that this group's log has as a frozen replica, or "" without a replica. */
  String nameOf(GroupId id) {
    Board replica = boards.get(id);
    return replica == null ? "" : nameOf(replica);
  }

  /** A name stands for one content: it changes if the replica goes on, and freezes again. */
  private String nameOf(Board board) {
    GroupId id = board.group().id();
    String identity =
        "frozen/" + id.number() + "/" + board.group().logEra() + "/" + ledgerOf(id).lastIndex();
    return KeptCopyName.of(self, identity, board.name());
  }

  SetAsideCopy describe(GroupId id) {
    String name = requireNonNull(boards.get(id)).name();
    return SetAsideCopy.inPlace(id, name, ledgerOf(id).contentBytes());
  }

  private Ledger ledgerOf(GroupId id) {
    return log.ledger(Log.Namespace.GROUP, id.number());
  }
}
