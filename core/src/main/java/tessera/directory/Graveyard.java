package tessera.directory;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.api.Legacy;
import tessera.app.StateHash;
import tessera.group.GroupId;

/** What the directory keeps of the boards that were deleted last. */
final class Graveyard {
  static final int MAX_GRAVES = 65_536;

  /** Beyond this, the oldest graves lose their marks. Those matter only for minutes. */
  static final int MAX_MARK_CHARS = 1 << 20;

  record Grave(String name, GroupId group, Legacy legacy) {}

  /** In the order of deletion. By group number, an old board's grave would be the first to go. */
  private final Map<GroupId, Grave> graves = new LinkedHashMap<>();

  // All that follows is derived from the above.
  private final Map<String, GroupId> latest = new HashMap<>();
  private final ArrayDeque<GroupId> marked = new ArrayDeque<>();
  private int markChars;
  private StateHash hash = StateHash.ZERO;

  void add(Grave grave) {
    put(grave);
    latest.put(grave.name(), grave.group());
    if (!grave.legacy().marks().isEmpty()) {
      marked.add(grave.group());
    }
    while (markChars > MAX_MARK_CHARS) {
      Grave old = requireNonNull(graves.get(marked.remove()));
      put(new Grave(old.name(), old.group(), old.legacy().withoutMarks()));
    }
    if (graves.size() > MAX_GRAVES) {
      Grave oldest = graves.values().iterator().next();
      graves.remove(oldest.group());
      latest.remove(oldest.name(), oldest.group());
      marked.remove(oldest.group());
      uncount(oldest);
    }
  }

  boolean contains(GroupId group) {
    return graves.containsKey(group);
  }

  /** The group of the board that was last deleted under this name. */
  @Nullable GroupId groupOf(String name) {
    return latest.get(name);
  }

  Legacy legacyOf(String name) {
    GroupId group = latest.get(name);
    return group == null ? Legacy.NONE : requireNonNull(graves.get(group)).legacy();
  }

  List<Grave> all() {
    return List.copyOf(graves.values());
  }

  StateHash hash() {
    return hash;
  }

  private void put(Grave grave) {
    Grave old = graves.put(grave.group(), grave);
    if (old != null) {
      uncount(old);
    }
    markChars += grave.legacy().chars();
    hash = hash.plus(Json.hash(grave));
  }

  private void uncount(Grave grave) {
    markChars -= grave.legacy().chars();
    hash = hash.minus(Json.hash(grave));
  }
}
