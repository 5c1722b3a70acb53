package tessera.sim.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The edits whose {@link Tag} one server has synced. A held edit may reach it within a snapshot,
 * which the log splits anywhere. So a tag also counts if one write ends with its start, and the
 * very next has the rest.
 */
final class SyncedTags {
  private record Seam(String start, String nextWrite) {
    boolean joins(String tag) {
      return tag.startsWith(start) && nextWrite.contains(tag.substring(start.length()));
    }
  }

  private final BitSet whole = new BitSet();
  private final List<Seam> seams = new ArrayList<>();
  private String unfinished = "";

  void onSynced(byte[] bytes) {
    Tag.allIn(bytes).forEach(tag -> whole.set(tag.number()));
    if (!unfinished.isEmpty()) {
      seams.add(new Seam(unfinished, new String(bytes, ISO_8859_1)));
    }
    unfinished = Tag.unfinishedIn(bytes);
  }

  boolean contains(Tag edit) {
    return whole.get(edit.number()) || seams.stream().anyMatch(seam -> seam.joins(edit.toString()));
  }
}
