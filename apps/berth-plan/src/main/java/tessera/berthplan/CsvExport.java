package tessera.berthplan;

import static java.util.stream.Collectors.joining;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import tessera.app.BadInputException;

/** Writes a plan's calls as a table, in the order of their times. */
final class CsvExport {
  /** No table that a plan can give without many sparse fields is larger. */
  private static final int MAX_CHARS = 2 * Limits.MAX_PLAN_BYTES;

  /** A spreadsheet may divide at several separators at once, for which no library quotes. */
  private static final Pattern NEEDS_QUOTES = Pattern.compile("[\",;|\\p{Cc}]");

  private final Optional<ZoneId> zone;
  private final List<Utf8Text> fields;
  private final KnownNames ids;
  private final KnownNames berths;
  private final KnownNames cranes;

  private CsvExport(Parser.Contents plan) {
    this.zone = CsvTimes.zoneOf(plan);
    this.fields = fieldsOf(plan);
    this.ids = new KnownNames(plan.calls().stream().map(Call::id).toList());
    this.berths = new KnownNames(plan.equipment().addBerths());
    this.cranes = new KnownNames(plan.equipment().addCranes());
  }

  static List<Utf8Text> fieldsOf(Parser.Contents plan) {
    return plan.calls().stream()
        .flatMap(call -> call.fields().stream())
        .map(CustomField::name)
        .distinct()
        .sorted()
        .toList();
  }

  static String of(Parser.Contents plan) {
    var export = new CsvExport(plan);
    if ((long) export.fields.size() * plan.calls().size() > MAX_CHARS) {
      throw new BadInputException(
          "its calls have " + export.fields.size() + " different fields, too many for a table");
    }
    var headings = new ArrayList<>(CsvCells.COLUMNS);
    export.fields.forEach(
        name -> headings.add(CsvEscapes.literal(CsvCells.headingOf(name.toString()))));
    var text = new StringBuilder(lineOf(headings));
    plan.calls().stream()
        .sorted(Comparator.comparingLong(Call::start))
        .forEach(call -> text.append(lineOf(export.cellsOf(call))));
    return text.toString();
  }

  private static String lineOf(List<String> cells) {
    return cells.stream().map(CsvExport::quoted).collect(joining(",", "", "\r\n"));
  }

  private static String quoted(String cell) {
    return !cell.isEmpty() && (CsvEscapes.hasOuterSpace(cell) || NEEDS_QUOTES.matcher(cell).find())
        ? '"' + cell.replace("\"", "\"\"") + '"'
        : cell;
  }

  private static String cellOf(String name, KnownNames among) {
    return among.isMistakable(name) ? CsvEscapes.literal(name) : CsvEscapes.escaped(name);
  }

  private String cellOf(long seconds) {
    String time = CsvTimes.written(seconds, zone);
    return Character.isDigit(time.charAt(0)) ? time : CsvEscapes.escaped(time);
  }

  private List<String> cellsOf(Call call) {
    var cells =
        new ArrayList<>(
            List.of(
                cellOf(call.id().toString(), ids),
                CsvEscapes.escaped(call.vessel().toString()),
                cellOf(call.berth().toString(), berths),
                CsvCells.ofCranes(call.cranes(), name -> cellOf(name, cranes)),
                cellOf(call.start()),
                cellOf(call.end()),
                CsvEscapes.escaped(call.note().toString())));
    cells.addAll(Collections.nCopies(fields.size(), ""));
    for (CustomField field : call.fields()) {
      int column = CsvCells.COLUMNS.size() + Collections.binarySearch(fields, field.name());
      cells.set(column, CsvEscapes.escaped(field.value().toString()));
    }
    return cells;
  }
}
