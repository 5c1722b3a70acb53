package tessera.berthplan;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import tessera.app.BadInputException;

/**
 * The rows of a CSV file, as spreadsheets and people save one: with any usual separator, perhaps
 * under a title, and with empty rows and columns.
 */
final class CsvTable {
  /** A row that is meant as a call. Its cells still have their {@link CsvEscapes}. */
  final class Row {
    private final long number;
    private final List<String> cells;

    private Row(long number, List<String> cells) {
      this.number = number;
      this.cells = cells;
    }

    /** Returns the one that a spreadsheet shows. */
    long number() {
      return number;
    }

    List<String> cells() {
      return cells;
    }

    String cell(String name) {
      return cell(columnOf(name));
    }

    String cell(int column) {
      return column >= 0 && column < cells.size() ? cells.get(column) : "";
    }
  }

  private static final String SEPARATORS = ",;\t|";
  private static final List<String> NEEDED = List.of("id", "berth", "start", "end");

  /** Sorting a table may put its headings anywhere among the calls. */
  private static final int MAX_ROWS_ABOVE_HEADINGS = 2 * Limits.MAX_CALLS;

  private static final int MAX_ROWS = 1 << 20;

  /** The library keeps a row's cells together, so a row of millions is not let in. */
  private static final int MAX_SEPARATORS_IN_A_LINE = 1 << 18;

  private final String text;
  private final Headings headings;
  private final KnownNames ids;
  private final Map<String, Integer> columns = new HashMap<>();
  private final Map<Integer, String> otherHeadings = new TreeMap<>();

  private CsvTable(String text, Headings headings, KnownNames ids) {
    this.text = text;
    this.headings = headings;
    this.ids = ids;
    for (int i = 0; i < headings.cells.size(); i++) {
      String heading = headings.cells.get(i);
      int column = CsvCells.columnOf(heading);
      if (column >= 0 && columns.put(CsvCells.COLUMNS.get(column), i) != null) {
        throw error(headings.row, "the column " + quoted(heading) + " is there twice");
      } else if (column < 0 && !isBlank(heading)) {
        otherHeadings.put(i, heading);
      }
    }
  }

  long headingsRow() {
    return headings.row;
  }

  /** Returns the place of one of the {@link CsvCells#COLUMNS}, or -1. */
  int columnOf(String name) {
    return columns.getOrDefault(name, -1);
  }

  boolean has(String name) {
    return columns.containsKey(name);
  }

  /** Returns the headings that are none of those, by their places. */
  Map<Integer, String> otherHeadings() {
    return otherHeadings;
  }

  static BadInputException error(long row, String cause) {
    return new BadInputException("row " + row + ": " + cause);
  }

  static String quoted(String cell) {
    int end = cell.offsetByCodePoints(0, Math.min(70, cell.codePointCount(0, cell.length())));
    return "'" + cell.substring(0, end) + (end < cell.length() ? "...'" : "'");
  }

  static CsvTable of(String csv, KnownNames ids) {
    String text = csv.startsWith("\uFEFF") ? csv.substring(1) : csv;
    requireShortLines(text);
    Headings best = Headings.NONE;
    for (int i = 0; i < SEPARATORS.length() && !best.lacking.isEmpty(); i++) {
      best = Headings.betterOf(best, Headings.in(text, SEPARATORS.charAt(i)));
    }
    if (!best.lacking.isEmpty()) {
      throw error(
          best.row,
          "the headings lack "
              + String.join(", ", best.lacking)
              + "; the columns are "
              + String.join(",", CsvCells.COLUMNS));
    }
    return new CsvTable(text, best, ids);
  }

  void forEachRow(Consumer<Row> action) {
    parse(
        text,
        headings.separator,
        (number, cells) -> {
          var row = new Row(number, cells);
          if (!cells.stream().allMatch(CsvTable::isBlank)
              && !cells.equals(headings.cells)
              && (number > headings.row || !isTitle(row))) {
            requireHeadingsFor(row);
            action.accept(row);
          }
          return true;
        });
  }

  private boolean isTitle(Row row) {
    boolean hasTime =
        CsvTimes.looksLikeOne(row.cell("start")) || CsvTimes.looksLikeOne(row.cell("end"));
    long filled = NEEDED.stream().filter(name -> !isBlank(row.cell(name))).count();
    boolean isKnown = ids.exactly(row.cell("id")) != null;
    return filled < NEEDED.size() && !((hasTime || isKnown) && filled > 1);
  }

  private static void requireShortLines(String text) {
    int separators = 0;
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      separators =
          next == '\n' || next == '\r' ? 0 : separators + (SEPARATORS.indexOf(next) >= 0 ? 1 : 0);
      if (separators > MAX_SEPARATORS_IN_A_LINE) {
        throw new BadInputException("a row has over " + MAX_SEPARATORS_IN_A_LINE + " cells");
      }
    }
  }

  /** The row that has the most of the needed headings, if the cells are divided so. */
  private record Headings(char separator, long row, List<String> cells, List<String> lacking) {
    static final Headings NONE = new Headings(',', 1, List.of(), NEEDED);

    static Headings betterOf(Headings earlier, Headings later) {
      return later.lacking.size() < earlier.lacking.size() ? later : earlier;
    }

    static Headings in(String text, char separator) {
      var best = new Headings[] {NONE};
      try {
        parse(
            text,
            separator,
            (row, cells) -> {
              List<Integer> found = cells.stream().map(CsvCells::columnOf).toList();
              List<String> lacking =
                  NEEDED.stream().filter(it -> !found.contains(CsvCells.columnOf(it))).toList();
              best[0] = betterOf(best[0], new Headings(separator, row, cells, lacking));
              return !lacking.isEmpty() && row <= MAX_ROWS_ABOVE_HEADINGS;
            });
      } catch (BadInputException withAnotherSeparator) {
        return best[0];
      }
      return best[0];
    }
  }

  /** Gives the reader each row with its number, for as long as it returns true. */
  private static void parse(String text, char separator, BiPredicate<Long, List<String>> reader) {
    CSVFormat format =
        CSVFormat.RFC4180.builder().setDelimiter(separator).setIgnoreSurroundingSpaces(true).get();
    long row = 0;
    try (CSVParser parser = CSVParser.parse(text, format)) {
      for (CSVRecord cells : parser) {
        if (row == MAX_ROWS) {
          throw error(
              row + 1, "a table has at most " + MAX_ROWS + " rows, the empty ones included");
        } else if (!reader.test(++row, cells.toList())) {
          return;
        }
      }
    } catch (IOException | UncheckedIOException e) {
      throw error(
          row + 1,
          "a cell's quotation marks do not pair up; within a quoted cell, write each of them twice");
    }
  }

  private static boolean isBlank(String cell) {
    return CsvCells.stripped(cell).isEmpty();
  }

  private void requireHeadingsFor(Row row) {
    String advice = "; put a cell that has the separator in quotation marks";
    for (int i = 0; i < row.cells.size(); i++) {
      boolean hasHeading = i < headings.cells.size() && !isBlank(headings.cells.get(i));
      if (!hasHeading && !isBlank(row.cell(i))) {
        throw error(row.number, quoted(row.cell(i)) + " is in a column without a heading" + advice);
      }
    }
    if (row.cells.size() > headings.cells.size()) {
      throw error(row.number, "it has more cells than the row of headings" + advice);
    }
  }
}
