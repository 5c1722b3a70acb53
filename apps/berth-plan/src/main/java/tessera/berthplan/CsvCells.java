package tessera.berthplan;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** A table's headings, and its lists of cranes. */
final class CsvCells {
  /** The columns that every export has, in their order. */
  static final List<String> COLUMNS =
      List.of("id", "vessel", "berth", "cranes", "start", "end", "note");

  /** Marks the column of a custom field that would be taken for one of those. */
  static final String FIELD_PREFIX = "field:";

  private static final Pattern CRANE_SEPARATOR = Pattern.compile("(?<!\\\\);");

  private CsvCells() {}

  /** Takes off the spaces that people and spreadsheets leave, the non-breaking ones too. */
  static String stripped(String cell) {
    String even = cell.replace('\u00a0', ' ');
    int start = even.length() - even.stripLeading().length();
    return cell.substring(start, start + even.strip().length());
  }

  /** Returns which of the {@link #COLUMNS} a heading names, or -1. */
  static int columnOf(String heading) {
    return COLUMNS.indexOf(stripped(heading).toLowerCase(Locale.ROOT));
  }

  /** Returns whether a heading has a column's name in it, or that name with one slip. */
  static boolean resembles(String heading, String column) {
    String text = stripped(heading).toLowerCase(Locale.ROOT);
    if (text.contains(column.replaceFirst("s$", ""))) {
      return true;
    }
    int shorter = Math.min(text.length(), column.length());
    int alike = 0;
    while (alike < shorter && text.charAt(alike) == column.charAt(alike)) {
      alike++;
    }
    int start = alike;
    for (int i = 1;
        alike < shorter && text.charAt(text.length() - i) == column.charAt(column.length() - i);
        i++) {
      alike++;
    }
    int differing = Math.max(text.length(), column.length()) - alike;
    return differing <= 1
        || (differing == 2
            && text.length() == column.length()
            && text.charAt(start) == column.charAt(start + 1)
            && text.charAt(start + 1) == column.charAt(start));
  }

  static String headingOf(String field) {
    boolean isMistakable =
        columnOf(field) >= 0 || field.startsWith(FIELD_PREFIX) || stripped(field).isEmpty();
    return isMistakable ? FIELD_PREFIX + field : field;
  }

  static String fieldOf(String heading) {
    return heading.startsWith(FIELD_PREFIX) ? heading.substring(FIELD_PREFIX.length()) : heading;
  }

  /** Each name is escaped by itself, since each would be a cell if the semicolons divided it. */
  static String ofCranes(List<Utf8Text> cranes, UnaryOperator<String> escape) {
    return cranes.stream()
        .map(name -> escape.apply(name.toString()).replace(";", "\\;"))
        .map(name -> endsInBackslash(name) ? name + " " : name)
        .collect(joining(";"));
  }

  static List<String> cranesIn(String cell) {
    return CRANE_SEPARATOR
        .splitAsStream(cell)
        .filter(name -> !stripped(name).isEmpty())
        .limit(Limits.MAX_EQUIPMENT + 1)
        .map(
            name ->
                name.endsWith(" ") && endsInBackslash(name)
                    ? name.substring(0, name.length() - 1)
                    : name)
        .map(name -> name.replace("\\;", ";"))
        .toList();
  }

  /** Such a name gets one more space, or its backslash would escape the semicolon after it. */
  private static boolean endsInBackslash(String name) {
    return name.stripTrailing().endsWith("\\");
  }
}
