package tessera.client;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Validates the ids and JSON that are embedded in requests, because a server cannot say which
 * request it failed to parse.
 */
final class Json {
  private static final int MAX_ID_CHARS = 64;

  static final Pattern ERA = Pattern.compile("[0-9a-z.-]*");

  private Json() {}

  /** An era is sent without escaping. */
  static String eraId(String era) {
    if (!ERA.matcher(era).matches()) {
      throw new IllegalArgumentException("not the id of an era: " + era);
    }
    return era;
  }

  static String boardId(String id) {
    boolean valid = !id.isEmpty() && id.length() <= MAX_ID_CHARS;
    for (int i = 0; valid && i < id.length(); i++) {
      char c = id.charAt(i);
      boolean alphanumeric =
          (c >= 'a' && c <= 'z') || (c >= '0' && c <= '9') || (c >= 'A' && c <= 'Z');
      valid = alphanumeric || (i > 0 && (c == '.' || c == '_' || c == '-'));
    }
    if (!valid) {
      throw new IllegalArgumentException(
          "a board's id matches [A-Za-z0-9][A-Za-z0-9._-]{0,63}, unlike " + id);
    }
    return id;
  }

  /** Returns {@code json} if it is exactly one array or object, as {@code opening} says. */
  static String checked(String json, char opening) {
    if (!json.stripLeading().startsWith(String.valueOf(opening))) {
      throw new IllegalArgumentException("expected one JSON value from " + opening);
    }
    return checked(json);
  }

  /** Returns {@code json} if it is exactly one value. */
  static String checked(String json) {
    if (hasLoneSurrogate(json)) {
      throw new IllegalArgumentException("the JSON has half of a surrogate pair");
    }
    JsonInput.read(JsonInput.OF_USER, json, JsonInput::skip);
    return json;
  }

  /** UTF-8 cannot hold one, and Java would send a question mark in its place. */
  private static boolean hasLoneSurrogate(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && Character.isBmpCodePoint(text.codePointAt(i++))) {
        return true;
      }
    }
    return false;
  }

  static String quoted(String text) {
    var out = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(text, out);
    return out.append('"').toString();
  }

  static String array(List<String> texts) {
    return texts.stream().map(Json::quoted).collect(Collectors.joining(",", "[", "]"));
  }
}
