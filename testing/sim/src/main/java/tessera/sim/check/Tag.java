package tessera.sim.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;
import tessera.api.Request;

/**
 * A marker that a simulated edit carries in its operations. It identifies the edit in a message or
 * on a disk without any knowledge of their formats. It comes early in the edit, where the log never
 * splits a record. For snapshots, see {@link SyncedTags}.
 */
public record Tag(int number) {
  /** The tag of an edit that no simulated client made, such as one of the directory's. */
  public static final Tag NONE = new Tag(0);

  private static final String PREFIX = "edit#";
  private static final int DIGITS = 6;

  public static Tag of(Request.Edit edit) {
    return firstIn(edit.parts().get(0).opsJson());
  }

  public static Tag firstIn(byte[] bytes) {
    List<Tag> tags = allIn(bytes);
    return tags.isEmpty() ? NONE : tags.get(0);
  }

  static List<Tag> allIn(byte[] bytes) {
    var tags = new ArrayList<Tag>();
    String text = new String(bytes, ISO_8859_1);
    for (int at = text.indexOf(PREFIX); at >= 0; at = text.indexOf(PREFIX, at + 1)) {
      int from = at + PREFIX.length();
      int to = from;
      while (to < text.length() && to < from + DIGITS && Character.isDigit(text.charAt(to))) {
        to++;
      }
      if (to == from + DIGITS) {
        tags.add(new Tag(Integer.parseInt(text, from, to, 10)));
      }
    }
    return tags;
  }

  @Override
  public String toString() {
    String digits = Integer.toString(number);
    return PREFIX + "0".repeat(DIGITS - digits.length()) + digits;
  }
}
