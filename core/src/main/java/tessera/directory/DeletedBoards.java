package tessera.directory;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import tessera.app.StateHash;
import tessera.group.api.GroupId;

/**
 * Every board that was ever deleted. Clients and other boards know a board by its name alone, so a
 * second board of that name would be handed the first one's {@code seq}s, resends and votes.
 */
final class DeletedBoards {
  private final TreeMap<String, DeletedBoard> graves = new TreeMap<>();

  // All that follows is derived from the above.
  private final Set<GroupId> groups = new HashSet<>();
  private StateHash hash = StateHash.ZERO;

  void add(DeletedBoard grave) {
    graves.put(grave.name(), grave);
    groups.add(grave.group());
    hash = hash.plus(DirectoryJson.hash(grave));
  }

  boolean contains(String name) {
    return graves.containsKey(name);
  }

  boolean contains(GroupId group) {
    return groups.contains(group);
  }

  int size() {
    return graves.size();
  }

  List<DeletedBoard> all() {
    return List.copyOf(graves.values());
  }

  StateHash hash() {
    return hash;
  }
}
