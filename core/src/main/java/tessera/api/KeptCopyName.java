package tessera.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Locale;
import tessera.base.ServerId;

/**
 * The names of kept copies, which have the form {@code recovered-N.NAME}. No table records them,
 * since a copy must have its name while the directory is out of reach.
 *
 * <p>N has 18 digits. The first come from the name of the server, so that other servers can find
 * the copy. The next tell that server's copies apart. The last are a checksum of the whole name, so
 * that a user's board does not pass for a copy by accident. NAME is the board's name, cut off where
 * the whole would be too long for an id.
 */
public final class KeptCopyName {
  private static final String PREFIX = "recovered-";
  private static final int HOLDER_DIGITS = 4;
  private static final int COPY_DIGITS = 11;
  private static final int CHECK_DIGITS = 3;
  private static final int CHECK_START = PREFIX.length() + HOLDER_DIGITS + COPY_DIGITS;
  private static final int NUMBER_END = CHECK_START + CHECK_DIGITS;
  private static final int MAX_CHARS = 64;

  private KeptCopyName() {}

  /**
   * Names a copy.
   *
   * @param identity differs from that of every other copy that this server has ever had
   * @param original is empty if the replica did not know its board's name
   */
  public static String of(ServerId holder, String identity, String original) {
    String head = headFor(holder) + digits(holder.name() + "/" + identity, COPY_DIGITS);
    String whole = original.isEmpty() ? "" : "." + original;
    String tail = whole.substring(0, Math.min(whole.length(), MAX_CHARS - NUMBER_END));
    return head + digits(head + tail, CHECK_DIGITS) + tail;
  }

  /** Whether the name is reserved for kept copies. */
  public static boolean matches(String name) {
    return name.length() >= NUMBER_END
        && name.startsWith(PREFIX)
        && name.substring(PREFIX.length(), NUMBER_END).chars().allMatch(Character::isDigit)
        && (name.length() == NUMBER_END || name.charAt(NUMBER_END) == '.')
        && name.startsWith(
            digits(name.substring(0, CHECK_START) + name.substring(NUMBER_END), CHECK_DIGITS),
            CHECK_START);
  }

  /** Is true of the copy's server, and of one in ten thousand of the others. */
  public static boolean mayBeOn(String copy, ServerId server) {
    return copy.startsWith(headFor(server));
  }

  /** Returns as much of the original board's name as the copy's name has. */
  public static String originalIn(String copy) {
    return copy.substring(Math.min(copy.length(), NUMBER_END + 1));
  }

  /** Whether {@link #originalIn} may be only the beginning of the original's name. */
  public static boolean mayBeCut(String copy) {
    return copy.length() == MAX_CHARS || copy.length() == NUMBER_END;
  }

  private static String headFor(ServerId holder) {
    return PREFIX + digits(holder.host().name(), HOLDER_DIGITS);
  }

  private static String digits(String text, int count) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8));
      String all = String.format(Locale.ROOT, "%019d", ByteBuffer.wrap(hash).getLong() >>> 1);
      return all.substring(all.length() - count);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }
}
