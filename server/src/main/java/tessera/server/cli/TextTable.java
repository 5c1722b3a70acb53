package tessera.server.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Prints rows of text in aligned columns. */
final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();

  TextTable(String... headings) {
    rows.add(List.of(headings));
  }

  /** Formats an array as a comma-separated list, and a missing value as a dash. */
  static String text(JsonNode value) {
    String text =
        value.isArray()
            ? value.valueStream().map(JsonNode::asString).collect(Collectors.joining(","))
            : value.isNull() ? "" : value.asString("");
    return text.isEmpty() ? "-" : text;
  }

  void add(Object... cells) {
    rows.add(
        Arrays.stream(cells)
            .map(cell -> cell instanceof JsonNode value ? text(value) : cell.toString())
            .map(TextTable::printable)
            .toList());
  }

  /** Users choose names and affinities, which must neither forge a row nor steer the terminal. */
  private static String printable(String text) {
    return text.replaceAll("[\\p{C}\\p{Zl}\\p{Zp}]", "?");
  }

  void addFields(JsonNode object, String... names) {
    add(Arrays.stream(names).map(object::path).toArray());
  }

  void print() {
    System.out.print(this);
  }

  @Override
  public String toString() {
    var widths = new int[rows.get(0).size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    }
    var out = new StringBuilder();
    for (List<String> row : rows) {
      var line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        line.append(row.get(column))
            .append(" ".repeat(widths[column] + 2 - row.get(column).length()));
      }
      out.append(line.toString().stripTrailing()).append('\n');
    }
    return out.toString();
  }
}
