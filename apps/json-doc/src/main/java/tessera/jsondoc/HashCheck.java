package tessera.jsondoc;

import static java.nio.charset.StandardCharsets.UTF_8;

import tessera.app.StateHash;

/**
 * Checks each name and text of a document against the hash that was made with it. The products of
 * an array's elements are not multiplied again, which would take several times as long.
 */
final class HashCheck {
  private static final String ESCAPES = "\"\\bfnrt";
  private static final String ESCAPED = "\"\\\b\f\n\r\t";

  private boolean isSound = true;

  private HashCheck() {}

  static boolean isSound(Value root) {
    var check = new HashCheck();
    check.visit(root);
    return check.isSound;
  }

  private void visit(Value value) {
    if (value instanceof Container container) {
      isSound &= Container.of(container.isArray(), container.entries()).hash().equals(value.hash());
      container.entries().forEach(this::visit);
    } else {
      isSound &= hashOf(new String(((Scalar) value).text(), UTF_8)).equals(value.hash());
    }
  }

  private void visit(Entry entry) {
    StateHash own = entry.value().hash();
    isSound &= entry.term().equals(entry.name() == null ? own : Hashes.ofMember(entry.name(), own));
    visit(entry.value());
  }

  private static StateHash hashOf(String text) {
    char first = text.charAt(0);
    if (first == '"' && text.endsWith("\"")) {
      return Hashes.ofString(unescape(text.substring(1, text.length() - 1)).getBytes(UTF_8));
    }
    boolean isNumber = first == '-' || Character.isDigit(first);
    return isNumber ? Hashes.ofNumber(Double.parseDouble(text) + 0.0) : Hashes.ofLiteral(text);
  }

  /** Undoes {@link Scalar#quote}. A parser for each string would be slow. */
  private static String unescape(String text) {
    int slash = text.indexOf('\\');
    if (slash < 0) {
      return text;
    }
    var plain = new StringBuilder(text.length());
    int from = 0;
    for (; slash >= 0; slash = text.indexOf('\\', from)) {
      plain.append(text, from, slash);
      char code = text.charAt(slash + 1);
      from = slash + (code == 'u' ? 6 : 2);
      plain.append(
          code == 'u'
              ? (char) Integer.parseInt(text, slash + 2, from, 16)
              : ESCAPED.charAt(ESCAPES.indexOf(code)));
    }
    return plain.append(text, from, text.length()).toString();
  }
}
