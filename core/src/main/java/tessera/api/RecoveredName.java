package tessera.api;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names of the form {@code recovered-N.NAME}, which hold contents of the board NAME: a {@link
 * KeptCopyName kept copy}, a board that has lost its name, or either of them after a restore.
 */
public final class RecoveredName {
  private static final String PREFIX = "recovered-";
  private static final int MAX_CHARS = 64;

  /** A digit follows a group's number if the name without it was taken. */
  private static final Pattern FORM =
      Pattern.compile(PREFIX + "[0-9]+\\.((?:(?<![0-9]{11}\\.)[0-9]\\.)?(.*))");

  private RecoveredName() {}

  /** Makes a name, in which the original is cut off where the whole would be too long for an id. */
  public static String of(long number, String original) {
    String whole = PREFIX + number + "." + original;
    return whole.substring(0, Math.min(whole.length(), MAX_CHARS));
  }

  /** Returns the name after a restore. A kept copy's own name can be given to no board. */
  public static String restored(String name) {
    if (!KeptCopyName.matches(name)) {
      return name;
    }
    // The length stays, since it tells whether the original was cut off. The checksum is spoilt.
    String original = KeptCopyName.originalIn(name);
    int last = name.length() - (original.isEmpty() ? 1 : original.length() + 2);
    return name.substring(0, last) + (name.charAt(last) == '0' ? "1." : "0.") + original;
  }

  /**
   * Works like {@link #restored(String)}, and changes the end of the number if that name is taken,
   * as it is when a kept copy returns to a cluster that was restored with it.
   */
  public static String restored(String name, Predicate<String> isTaken) {
    String usual = restored(name);
    int dot = usual.indexOf('.');
    Stream<String> others =
        IntStream.range(1_000, mayMatch(usual) && dot > PREFIX.length() + 3 ? 2_000 : 0)
            .mapToObj(n -> Integer.toString(n).substring(1))
            .map(digits -> usual.substring(0, dot - 3) + digits + usual.substring(dot));
    return Stream.concat(Stream.of(usual), others)
        .filter(it -> !isTaken.test(it) && !KeptCopyName.matches(it))
        .findFirst()
        .orElse(usual);
  }

  /**
   * Returns the names of the boards whose contents this name may stand for, which for most names is
   * the name itself. One that may be cut off ends with {@code anyEnding}.
   */
  public static List<String> originalsOf(String name, String anyEnding) {
    Matcher form = FORM.matcher(name);
    if (!form.matches()) {
      return List.of(KeptCopyName.matches(name) ? anyEnding : name);
    }
    String ending = name.length() == MAX_CHARS || form.group(1).isEmpty() ? anyEnding : "";
    return Stream.of(form.group(1), form.group(2))
        .distinct()
        .flatMap(inner -> originalsOf(inner, anyEnding).stream())
        .map(original -> original + ending)
        .toList();
  }

  /** Whether such a name may sort after the first, and before the second if there is one. */
  public static boolean mayLieBetween(String after, @Nullable String last) {
    return (after.compareTo(PREFIX) < 0 || mayMatch(after))
        && (last == null || last.compareTo(PREFIX) > 0);
  }

  /** Whether the name may have the form. It is cheap enough for every request. */
  public static boolean mayMatch(String name) {
    return name.startsWith(PREFIX);
  }
}
