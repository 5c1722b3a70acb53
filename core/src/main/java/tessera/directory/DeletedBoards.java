package tessera.directory;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.OwedCommit;
import tessera.group.api.GroupId;

/**
 * The record of every board that was ever deleted, which prevents the reuse of names. Clients and
 * other boards identify a board only by name, so a second board with the same name would receive
 * {@code seq}s, resends and votes meant for the first.
 */
final class DeletedBoards {
  private final TreeMap<String, DeletedBoard> byName = new TreeMap<>();

  // All that follows is derived from the above.
  private final Map<GroupId, DeletedBoard> byGroup = new HashMap<>();
  private final SerializedTable serialized = new SerializedTable();

  void add(DeletedBoard board) {
    byName.put(board.name(), board);
    byGroup.put(board.group(), board);
    serialized.put(board.name(), board);
  }

  /** Returns the record of a purged board that owes nothing, as far as is known. */
  @Nullable DeletedBoard withoutDebts(GroupId group) {
    DeletedBoard board = byGroup.get(group);
    return board != null && board.writtenOff() == null && board.owed() == null ? board : null;
  }

  /** Returns the last entry of a board that was written off. */
  @Nullable BoardEntry writtenOff(GroupId group) {
    DeletedBoard board = byGroup.get(group);
    return board == null ? null : board.writtenOff();
  }

  @Nullable BoardEntry writtenOff(String name) {
    DeletedBoard board = byName.get(name);
    return board == null ? null : board.writtenOff();
  }

  List<BoardEntry> writtenOff() {
    return byName.values().stream().map(DeletedBoard::writtenOff).filter(Objects::nonNull).toList();
  }

  @Nullable Integer sealedEraOf(GroupId group) {
    DeletedBoard board = byGroup.get(group);
    return board == null ? null : board.sealedEra();
  }

  List<OwedCommit> owedBy(String name) {
    DeletedBoard board = byName.get(name);
    return board == null || board.owed() == null ? List.of() : board.owed();
  }

  void remove(BoardEntry board) {
    byName.remove(board.name());
    byGroup.remove(board.group());
    serialized.put(board.name(), null);
  }

  boolean contains(String name) {
    return byName.containsKey(name);
  }

  boolean contains(GroupId group) {
    return byGroup.containsKey(group);
  }

  Stream<String> namesAfter(String name) {
    return byName.tailMap(name, false).keySet().stream();
  }

  int size() {
    return byName.size();
  }

  List<DeletedBoard> all() {
    return List.copyOf(byName.values());
  }

  SerializedTable serialized() {
    return serialized;
  }
}
