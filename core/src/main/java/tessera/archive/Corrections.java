package tessera.archive;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entries that a replay has written again with another content. The owner does not know
 * what an earlier process had packed, so only this comparison shows that an older copy is wrong.
 * The folder's thread owns it.
 */
final class Corrections {
  /** Each stream's last ordinal in the packs of earlier processes, until this one has passed it. */
  private @Nullable Map<Long, Long> inherited;

  /** Returns, for each stream, the buffer's entries that differ from their latest packed copy. */
  Map<Long, Ranges> in(WriteBuffer buffer, List<Pack> packs) throws IOException {
    if (inherited == null) {
      inherited = lastOrdinalsIn(packs);
    }
    var unmatched = new HashMap<Long, Ranges>();
    for (long stream : buffer.streams()) {
      Long last = inherited.get(stream);
      if (last != null) {
        Ranges ordinals = Ranges.of(buffer.entriesOf(stream, WriteBuffer.START, 0, last));
        unmatched.put(stream, ordinals);
        if (ordinals.isEmpty()) {
          inherited.remove(stream);
        }
      }
    }
    unmatched.values().removeIf(Ranges::isEmpty);
    var found = new HashMap<Long, Ranges>();
    for (int i = packs.size() - 1; i >= 0 && !unmatched.isEmpty(); i--) {
      var cursor = new PackCursor(packs.get(i));
      for (Run run = cursor.next(); run != null; run = cursor.next()) {
        Ranges lacking = unmatched.get(run.stream());
        if (lacking != null && !lacking.within(run.ordinals()).isEmpty()) {
          found.merge(run.stream(), lacking.within(differing(buffer, cursor, run)), Ranges::plus);
          unmatched.put(run.stream(), lacking.minus(run.ordinals()));
        }
      }
      unmatched.values().removeIf(Ranges::isEmpty);
    }
    return found;
  }

  private static Map<Long, Long> lastOrdinalsIn(List<Pack> packs) throws IOException {
    var lasts = new HashMap<Long, Long>();
    for (Pack pack : packs) {
      var cursor = new PackCursor(pack);
      for (Run run = cursor.next(); run != null; run = cursor.next()) {
        lasts.merge(run.stream(), run.last(), Math::max);
      }
    }
    return lasts;
  }

  /** A copy that cannot be read counts as different. */
  private static Ranges differing(WriteBuffer buffer, PackCursor cursor, Run run)
      throws IOException {
    var packed = new HashMap<Long, Entry>();
    try {
      cursor.entriesOf(run).forEach(entry -> packed.put(entry.ordinal(), entry));
    } catch (Pack.UnreadableException e) {
      return run.ordinals();
    }
    return Ranges.of(
        buffer.entriesOf(run.stream(), WriteBuffer.START, run.after(), run.last()).stream()
            .filter(entry -> !areEqual(entry, packed.get(entry.ordinal())))
            .toList());
  }

  private static boolean areEqual(Entry one, @Nullable Entry other) {
    return other != null
        && one.millis() == other.millis()
        && Arrays.equals(one.content().rest(), other.content().rest());
  }
}
