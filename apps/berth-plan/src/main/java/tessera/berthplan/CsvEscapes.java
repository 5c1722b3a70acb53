package tessera.berthplan;

/**
 * The apostrophes that make a spreadsheet leave a text alone. One goes before each sign that could
 * begin a formula, also if the file is divided at other separators. One goes before a whole text
 * that would otherwise be rewritten. An import takes off exactly those.
 */
final class CsvEscapes {
  private static final String EQUALS_SIGNS = "=\uFF1D";
  private static final String SIGNS = EQUALS_SIGNS + "-+@\uFF0B\uFF0D\uFF20";

  /** Quotation marks protect from the comma, but not from these if the comma is no separator. */
  private static final String OTHER_SEPARATORS = ";\t\r\n|";

  private CsvEscapes() {}

  static String escaped(String text) {
    return escaped(text, !SpreadsheetValues.isRestorable(text));
  }

  /** Marks even a plain number as text. */
  static String literal(String text) {
    return escaped(text, true);
  }

  private static String escaped(String text, boolean marks) {
    return (marks && canBeMarked(text) ? "'" : "") + withSigns(text, true);
  }

  static String unescaped(String cell) {
    return withSigns(isMarked(cell) ? cell.substring(1) : cell, false);
  }

  /** Returns whether the cell says that it is meant exactly as it stands. */
  static boolean isMarked(String cell) {
    return cell.startsWith("'") && canBeMarked(cell);
  }

  private static boolean canBeMarked(String text) {
    String body = text.substring(endOfApostrophes(text, 0));
    return !body.isEmpty()
        && SIGNS.indexOf(body.charAt(0)) < 0
        && (hasOuterSpace(body) || SpreadsheetValues.looksLikeOne(body));
  }

  static boolean hasOuterSpace(String text) {
    return !text.isEmpty() && (isSpace(text.charAt(0)) || isSpace(text.charAt(text.length() - 1)));
  }

  private static boolean isSpace(char next) {
    return Character.isWhitespace(next) || Character.isSpaceChar(next);
  }

  /** Adds an apostrophe to those before each dangerous sign, or takes one off. */
  private static String withSigns(String text, boolean adds) {
    var out = new StringBuilder(text.length() + 1);
    String dangerous = SIGNS;
    for (int at = 0; at < text.length(); ) {
      int end = endOfApostrophes(text, at);
      boolean isSign = end < text.length() && dangerous.indexOf(text.charAt(end)) >= 0;
      if (isSign && adds) {
        out.append('\'');
      }
      out.append(text, isSign && !adds && end > at ? at + 1 : at, Math.min(end + 1, text.length()));
      dangerous =
          end < text.length() ? dangerousAfter(text.charAt(end), end > at ? "" : dangerous) : "";
      at = end + 1;
    }
    return out.toString();
  }

  /** Spreadsheets skip spaces, control characters and quotation marks at a cell's beginning. */
  private static String dangerousAfter(char next, String before) {
    if (OTHER_SEPARATORS.indexOf(next) >= 0) {
      return SIGNS;
    } else if (isSpace(next)
        || Character.isISOControl(next)
        || Character.getType(next) == Character.FORMAT) {
      return before.isEmpty() ? EQUALS_SIGNS : before;
    }
    return next == '"' ? before : "";
  }

  private static int endOfApostrophes(String text, int start) {
    int end = start;
    while (end < text.length() && text.charAt(end) == '\'') {
      end++;
    }
    return end;
  }
}
