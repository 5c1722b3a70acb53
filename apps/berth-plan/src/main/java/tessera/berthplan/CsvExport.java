package tessera.berthplan;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import tessera.app.BadInputException;

/** Writes a plan's calls as a table, in the order of their times. */
final class CsvExport {
  /** No table that a plan can give without many sparse fields is larger. */
  private static final int MAX_CHARS = 2 * Limits.MAX_PLAN_BYTES;

  private CsvExport() {}

  static String of(Parser.Contents plan) {
    Optional<ZoneId> zone = CsvCells.zoneOf(plan);
    List<Utf8Text> fields =
        plan.calls().stream()
            .flatMap(call -> call.fields().stream())
            .map(CustomField::name)
            .distinct()
            .sorted()
            .toList();
    if ((long) fields.size() * plan.calls().size() > MAX_CHARS) {
      throw new BadInputException(
          "its calls have " + fields.size() + " different fields, too many for a table");
    }
    var headings = new ArrayList<>(CsvCells.COLUMNS);
    fields.forEach(name -> headings.add(CsvCells.headingOf(name.toString())));
    var text = new StringBuilder();
    try (var table = new CSVPrinter(text, CSVFormat.RFC4180)) {
      table.printRecord(headings.stream().map(CsvCells::escaped));
      for (Call call :
          plan.calls().stream().sorted(Comparator.comparingLong(Call::start)).toList()) {
        table.printRecord(cellsOf(call, fields, zone).stream().map(CsvCells::escaped));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  private static List<String> cellsOf(Call call, List<Utf8Text> fields, Optional<ZoneId> zone) {
    var cells =
        new ArrayList<>(
            List.of(
                call.id().toString(),
                call.vessel().toString(),
                call.berth().toString(),
                CsvCells.ofCranes(call.cranes()),
                CsvCells.ofTime(call.start(), zone),
                CsvCells.ofTime(call.end(), zone),
                call.note().toString()));
    cells.addAll(Collections.nCopies(fields.size(), ""));
    for (CustomField field : call.fields()) {
      int column = CsvCells.COLUMNS.size() + Collections.binarySearch(fields, field.name());
      cells.set(column, field.value().toString());
    }
    return cells;
  }
}
