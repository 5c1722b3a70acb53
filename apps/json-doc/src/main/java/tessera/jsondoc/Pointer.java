package tessera.jsondoc;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tessera.app.BadInputException;

/**
 * A JSON Pointer (RFC 6901), which names a location in a document.
 *
 * @param text the pointer as written; each location has only one spelling
 */
record Pointer(String text, List<String> tokens) {
  private static final int MAX_QUOTED_CHARS = 200;

  static Pointer parse(String text) {
    if (!text.isEmpty() && text.charAt(0) != '/') {
      throw new BadInputException("a path is empty or starts with '/', unlike " + quote(text));
    }
    List<String> tokens = new ArrayList<>(2);
    for (int start = 1; start <= text.length(); ) {
      int slash = text.indexOf('/', start);
      int end = slash < 0 ? text.length() : slash;
      tokens.add(unescape(text.substring(start, end)));
      start = end + 1;
    }
    if (tokens.size() > Document.MAX_DEPTH) {
      throw new BadInputException("a path has at most " + Document.MAX_DEPTH + " steps");
    }
    return new Pointer(text, tokens);
  }

  /** Returns the text of the pointer to a member or an element. */
  static String below(String parent, String token) {
    return parent + "/" + token.replace("~", "~0").replace("/", "~1");
  }

  /** Returns whether a change at one of the two places can be a change at the other. */
  boolean overlaps(Pointer other) {
    return text.equals(other.text) || isInside(other) || other.isInside(this);
  }

  /** Returns whether this names the end of an array, and the place is in one of its elements. */
  boolean mayAppend(Pointer place) {
    return text.endsWith("/-")
        && place.isInside(parent())
        && place.tokens.get(tokens.size() - 1).matches("[0-9]+");
  }

  /** Returns whether an insertion or a removal here may put another element in the place. */
  boolean mayShift(Pointer place) {
    if (isRoot() || !place.isInside(parent())) {
      return false;
    }
    int last = tokens.size() - 1;
    int index = Container.parseIndex(place.tokens.get(last), Integer.MAX_VALUE);
    return index > 0 && Container.parseIndex(tokens.get(last), index) >= 0;
  }

  boolean isRoot() {
    return tokens.isEmpty();
  }

  Pointer parent() {
    return new Pointer(
        text.substring(0, text.lastIndexOf('/')), tokens.subList(0, tokens.size() - 1));
  }

  boolean isInside(Pointer other) {
    return text.startsWith(other.text + "/");
  }

  @Nullable Value find(Value root) {
    Value value = root;
    for (String token : tokens) {
      value = value instanceof Container container ? container.get(token) : null;
    }
    return value;
  }

  /**
   * Returns the document with {@code change} applied to this location's container, or null if that
   * is not possible.
   */
  @Nullable Value edit(Value root, BiFunction<Container, String, @Nullable Container> change) {
    return edit(root, 0, change);
  }

  @Override
  public String toString() {
    return quote(text);
  }

  private @Nullable Value edit(
      @Nullable Value value, int step, BiFunction<Container, String, @Nullable Container> change) {
    if (!(value instanceof Container container)) {
      return null;
    }
    String token = tokens.get(step);
    if (step == tokens.size() - 1) {
      return change.apply(container, token);
    }
    Value child = edit(container.get(token), step + 1, change);
    return child == null ? null : container.replace(token, child);
  }

  private static String unescape(String token) {
    for (int at = token.indexOf('~'); at >= 0; at = token.indexOf('~', at + 1)) {
      if (!token.startsWith("~0", at) && !token.startsWith("~1", at)) {
        throw new BadInputException("in a path, write '~' as ~0 and '/' as ~1: " + quote(token));
      }
    }
    return token.replace("~1", "/").replace("~0", "~");
  }

  /**
   * Quotes a path for a message. A long one is truncated, because a rejection is remembered for
   * minutes.
   */
  static String quote(String text) {
    return text.codePointCount(0, text.length()) <= MAX_QUOTED_CHARS
        ? '"' + text + '"'
        : '"' + text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_CHARS)) + "...\"";
  }
}
