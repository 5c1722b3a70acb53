package tessera.berthplan;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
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
  /**
   * A row under the headings.
   *
   * @param number the one that a spreadsheet shows
   * @param cells by the names of {@link CsvCells#COLUMNS}
   * @param fields the other cells, by their fields' names
   */
  record Row(long number, Map<String, String> cells, Map<String, String> fields) {
    String cell(String column) {
      return cells.getOrDefault(column, "");
    }
  }

  private static final String SEPARATORS = ",;\t|";
  private static final List<String> NEEDED = List.of("id", "berth", "start", "end");
  private static final int MAX_ROWS_ABOVE_HEADINGS = 50;

  /** The library keeps a row's cells together, so a row of millions is not let in. */
  private static final int MAX_SEPARATORS_IN_A_LINE = 1 << 18;

  private final List<String> headings;
  private final int[] columns;

  private CsvTable(long row, List<String> headings) {
    this.headings = headings;
    this.columns = headings.stream().mapToInt(CsvCells::columnOf).toArray();
    var seen = new HashSet<String>();
    for (int i = 0; i < headings.size(); i++) {
      String name = columns[i] >= 0 ? "#" + columns[i] : ":" + CsvCells.fieldOf(headings.get(i));
      if (!isBlank(headings.get(i)) && !seen.add(name)) {
        throw error(row, "the column " + quoted(headings.get(i)) + " is there twice");
      }
    }
  }

  static BadInputException error(long row, String cause) {
    return new BadInputException("row " + row + ": " + cause);
  }

  static String quoted(String cell) {
    int end = cell.offsetByCodePoints(0, Math.min(70, cell.codePointCount(0, cell.length())));
    return "'" + cell.substring(0, end) + (end < cell.length() ? "...'" : "'");
  }

  static void read(String csv, Consumer<Row> rows) {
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
    long first = best.row;
    var table = new CsvTable(first, best.cells);
    parse(
        text,
        best.separator,
        (row, cells) -> {
          if (row > first
              && !cells.stream().allMatch(CsvTable::isBlank)
              && !cells.equals(table.headings)) {
            rows.accept(table.rowOf(row, cells));
          }
          return true;
        });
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
        if (!reader.test(++row, cells.stream().map(CsvCells::unescaped).toList())) {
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

  private Row rowOf(long number, List<String> cells) {
    var row = new Row(number, new HashMap<>(), new TreeMap<>());
    for (int i = 0; i < cells.size(); i++) {
      String cell = cells.get(i);
      if (i >= headings.size() || isBlank(headings.get(i))) {
        if (!isBlank(cell)) {
          throw error(
              number,
              quoted(cell)
                  + " is in a column without a heading; put a cell that has the separator in quotation marks");
        }
      } else if (columns[i] >= 0) {
        row.cells.put(CsvCells.COLUMNS.get(columns[i]), cell);
      } else if (!cell.isEmpty()) {
        row.fields.put(CsvCells.fieldOf(headings.get(i)), cell);
      }
    }
    return row;
  }
}
