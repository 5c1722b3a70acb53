package tessera.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.api.CatalogAnswer;

/**
 * A keeper's copy of the boards' labels, by their digest. Heads carry only that, so labels cross
 * the network only when they have changed, and only if somebody lists boards.
 */
final class LabelCache {
  /** One survey fetches at most this much. */
  private static final int MAX_FETCHED_BYTES = 8 << 20;

  private final Map<Long, Map<String, String>> byDigest = new HashMap<>();

  @Nullable Map<String, String> labelsOf(CatalogAnswer.Surveyed.Word word) {
    return word.labelsDigest() == 0 ? Map.of() : byDigest.get(word.labelsDigest());
  }

  void learnFrom(CatalogAnswer.Surveyed.Word word) {
    if (!word.labels().isEmpty()) {
      byDigest.put(word.labelsDigest(), word.labels());
    }
  }

  /** Returns some of the groups whose labels are missing, and forgets labels that no board has. */
  List<Integer> missingFrom(HeadTable table) {
    var groups = new ArrayList<Integer>();
    var inUse = new HashSet<Long>();
    long bytes = 0;
    for (HeadTable.Row row : table.rows()) {
      CatalogAnswer.Surveyed.Word word = row.word();
      if (word != null
          && word.labelsDigest() != 0
          && inUse.add(word.labelsDigest())
          && labelsOf(word) == null
          && bytes < MAX_FETCHED_BYTES) {
        groups.add(word.group());
        bytes += word.labelsBytes();
      }
    }
    byDigest.keySet().retainAll(inUse);
    return groups;
  }

  void clear() {
    byDigest.clear();
  }
}
