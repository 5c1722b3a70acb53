package tessera.server.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a copy's labels say of it.
 *
 * @param board the board that it was copied from, at {@code seq}
 * @param appliedSeq the copy's own {@code seq} up to which it has been applied, or {@link #NEVER}
 */
record CopyOrigin(String board, long seq, long appliedSeq) {
  static final long NEVER = -1;

  private static final Pattern SOURCE = Pattern.compile("(.+)@([0-9]{1,18})");
  private static final String CLIENT_PREFIX = "copy.";
  private static final int CLIENT_CHARS = 32;

  static CopyOrigin of(String copy, Map<String, String> labels) {
    CopyOrigin source = ifAny(labels);
    String applied = labels.get("appliedUpTo");
    if (source == null) {
      throw Errand.notPossible(copy + " has no label copiedFrom, as `tessera board copy` gives");
    } else if (applied != null && !applied.matches("[0-9]{1,18}")) {
      throw Errand.notPossible("the label appliedUpTo of " + copy + " is no seq");
    }
    return new CopyOrigin(
        source.board(), source.seq(), applied == null ? NEVER : Long.parseLong(applied));
  }

  /** Returns where a board was copied from, whether or not it has been applied. */
  static @Nullable CopyOrigin ifAny(Map<String, String> labels) {
    Matcher source = SOURCE.matcher(labels.getOrDefault("copiedFrom", ""));
    return source.matches()
        ? new CopyOrigin(source.group(1), Long.parseLong(source.group(2)), NEVER)
        : null;
  }

  /**
   * Returns the {@code client} of the edits that fill the copy. Whoever may write a copy may change
   * its labels, but not its history, so this is the proof of where it came from.
   */
  String client() {
    String digest = UUID.nameUUIDFromBytes(toString().getBytes(UTF_8)).toString().replace("-", "");
    return (CLIENT_PREFIX + digest).substring(0, CLIENT_CHARS);
  }

  static boolean isCopyingClient(String client) {
    return client.startsWith(CLIENT_PREFIX);
  }

  @Override
  public String toString() {
    return board + "@" + seq;
  }
}
