package tessera.directory;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import tessera.group.api.GroupId;

/**
 * The record of every board that was ever deleted, which prevents the reuse of names. Clients and
 * other boards identify a board only by name, so a second board with the same name would receive
 * {@code seq}s, resends and votes meant for the first.
 */
final class DeletedBoards {
  private final TreeMap<String, DeletedBoard> byName = new TreeMap<>();

  // All that follows is derived from the above.
  private final Set<GroupId> groups = new HashSet<>();
  private final SerializedTable serialized = new SerializedTable();

  void add(DeletedBoard board) {
    byName.put(board.name(), board);
    groups.add(board.group());
    serialized.put(board.name(), board);
  }

  boolean contains(String name) {
    return byName.containsKey(name);
  }

  boolean contains(GroupId group) {
    return groups.contains(group);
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
