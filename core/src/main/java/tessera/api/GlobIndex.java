package tessera.api;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the few among many globs that can match a text, by what precedes their first star. */
final class GlobIndex {
  private final Map<String, List<String>> byPrefix = new HashMap<>();
  private final int[] prefixLengths;

  GlobIndex(List<String> globs) {
    globs.forEach(
        glob ->
            byPrefix.computeIfAbsent(Globs.prefixOf(glob), unused -> new ArrayList<>()).add(glob));
    this.prefixLengths = byPrefix.keySet().stream().mapToInt(String::length).distinct().toArray();
  }

  boolean anyMatches(String text) {
    for (int length : prefixLengths) {
      if (length <= text.length()
          && Globs.anyMatches(byPrefix.getOrDefault(text.substring(0, length), List.of()), text)) {
        return true;
      }
    }
    return false;
  }
}
