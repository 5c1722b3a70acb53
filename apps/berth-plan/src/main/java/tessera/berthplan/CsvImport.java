package tessera.berthplan;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static tessera.berthplan.CsvTable.quoted;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tessera.app.BadInputException;
import tessera.app.State;

/**
 * Makes a plan of another's equipment and a table's calls. What a spreadsheet may have changed by
 * itself changes no call, and neither does a column that the table lacks.
 */
final class CsvImport {
  /** Finds the calls that a rejection names. */
  private static final Pattern NAMED_CALLS =
      Pattern.compile("calls? '(.*?)'(?: and '(.*?)')? [a-z]");

  private static final Pattern WINDOW = Pattern.compile("over \\[(-?\\d+), (-?\\d+)\\)$");

  private static final String MOMENT = "\\d[-/.]\\d{1,2}[-/.]\\d{1,4}[T ]\\d{1,2}:\\d\\d";

  /** A start and an end in neighbouring cells. */
  private static final Pattern CELLS_OF_A_CALL =
      Pattern.compile(MOMENT + "[^,;\t|]{0,12}[,;\t|]\\d{0,3}" + MOMENT);

  private final Parser.Contents present;
  private final CsvTable table;
  private final Map<Utf8Text, Call> before;
  private final Optional<ZoneId> zone;
  private final KnownNames ids;
  private final KnownNames berths;
  private final KnownNames cranes;
  private final Set<String> exactIds = new HashSet<>();

  /** The field of each column that is none of the {@link CsvCells#COLUMNS}. */
  private final Map<Integer, Utf8Text> fieldsByColumn = new HashMap<>();

  private final Map<Utf8Text, Integer> columnsByField = new HashMap<>();
  private final List<Call> calls = new ArrayList<>();
  private final Map<String, Long> rowsById = new HashMap<>();

  private CsvImport(Parser.Contents present, String csv) {
    this.present = present;
    this.before = PlanDiff.byId(present.calls());
    this.zone = CsvTimes.zoneOf(present);
    this.ids = new KnownNames(present.calls().stream().map(Call::id).toList());
    this.berths = new KnownNames(present.equipment().addBerths());
    this.cranes = new KnownNames(present.equipment().addCranes());
    this.table = CsvTable.of(csv, ids);
  }

  static State into(Parser.Contents present, String csv) {
    var reader = new CsvImport(present, csv);
    inRow(reader.table.headingsRow(), reader::readHeadings);
    reader.table.forEachRow(
        row -> Stream.ofNullable(reader.ids.exactly(row.cell("id"))).forEach(reader.exactIds::add));
    reader.table.forEachRow(row -> inRow(row.number(), () -> reader.add(row)));
    return reader.finish();
  }

  private static void inRow(long number, Runnable work) {
    try {
      work.run();
    } catch (BadInputException e) {
      throw CsvTable.error(number, String.valueOf(e.getMessage()));
    }
  }

  private void readHeadings() {
    var known = new KnownNames(CsvExport.fieldsOf(present));
    Map<Integer, String> headings = table.otherHeadings();
    Set<String> exact =
        headings.values().stream()
            .map(it -> known.exactly(it))
            .filter(Objects::nonNull)
            .collect(toSet());
    headings.forEach(
        (column, heading) -> {
          String text = CsvEscapes.unescaped(heading);
          boolean isPrefixed = text.startsWith(CsvCells.FIELD_PREFIX);
          String name =
              isPrefixed ? CsvCells.fieldOf(text) : known.meantBy("heading", heading, exact);
          if (!isPrefixed && !known.has(name)) {
            requireNoLikeness(heading);
          }
          require(!name.isEmpty(), "the heading " + quoted(heading) + " names no field");
          Utf8Text field = checked("heading", name, Limits.MAX_NAME_BYTES);
          require(
              columnsByField.put(field, column) == null,
              "two columns mean the field " + quoted(name));
          fieldsByColumn.put(column, field);
        });
  }

  private void requireNoLikeness(String heading) {
    for (String column : CsvCells.COLUMNS) {
      require(
          table.has(column) || !CsvCells.resembles(heading, column),
          "there is no column '%s'; if %s is that, rename it, or else put '%s' before it"
              .formatted(column, quoted(heading), CsvCells.FIELD_PREFIX));
    }
  }

  private void add(CsvTable.Row row) {
    Call call = callIn(row);
    Long earlier = rowsById.put(call.id().toString(), row.number());
    require(earlier == null, "the id '" + call.id() + "' is in row " + earlier + " too");
    require(
        calls.size() < Limits.MAX_CALLS, "a board holds at most " + Limits.MAX_CALLS + " calls");
    calls.add(call);
  }

  private Call callIn(CsvTable.Row row) {
    Utf8Text id = nameIn("id", row.cell("id"), ids, exactIds);
    Call old = before.get(id);
    require(
        !row.cell("berth").isEmpty() || !row.cell("start").isEmpty(),
        "it has neither a berth nor a start; every row under the headings must be a call");
    Utf8Text berth = piece("berth", row.cell("berth"), berths);
    long start = timeIn(row, "start");
    long end = timeIn(row, "end");
    require(start < end, "the call must start before it ends");
    if (old == null) {
      requireNoRewrittenId(row.cell("id"), start, end, berth);
    }
    Utf8Text vessel = old == null ? Utf8Text.EMPTY : old.vessel();
    Utf8Text note = old == null ? Utf8Text.EMPTY : old.note();
    return new Call(
        id,
        textIn("vessel", row, table.columnOf("vessel"), vessel, Limits.MAX_NAME_BYTES),
        berth,
        cranesIn(row, old == null ? List.of() : old.cranes()),
        start,
        end,
        textIn("note", row, table.columnOf("note"), note, Limits.MAX_NOTE_BYTES),
        fieldsIn(row, old == null ? List.of() : old.fields()),
        0);
  }

  /** An export marks an id such as 3/4, but a file from elsewhere may have it as a date. */
  private void requireNoRewrittenId(String cell, long start, long end, Utf8Text berth) {
    if (CsvEscapes.isMarked(cell) || !SpreadsheetValues.looksLikeOne(cell)) {
      return;
    }
    for (Call old : present.calls()) {
      if (old.start() == start && old.end() == end && old.berth().equals(berth)) {
        requireNoDate("id", old.id().toString(), cell);
      }
    }
  }

  private long timeIn(CsvTable.Row row, String column) {
    String cell = row.cell(column);
    require(!cell.isEmpty(), "the " + column + " is empty");
    try {
      long seconds = CsvTimes.secondsIn(CsvEscapes.unescaped(cell), zone);
      require(Math.abs(seconds) <= Limits.MAX_INTEGER, "is too far from the present");
      return seconds;
    } catch (BadInputException e) {
      throw new BadInputException("the " + column + " " + quoted(cell) + " " + e.getMessage());
    }
  }

  private List<Utf8Text> cranesIn(CsvTable.Row row, List<Utf8Text> old) {
    if (!table.has("cranes")) {
      return old;
    }
    requireCell("cranes", row, table.columnOf("cranes"), !old.isEmpty());
    var names = new LinkedHashSet<Utf8Text>();
    for (String name : CsvCells.cranesIn(row.cell("cranes"))) {
      require(
          names.add(piece("crane", name, cranes)), "the crane " + quoted(name) + " is there twice");
    }
    return List.copyOf(names);
  }

  private static Utf8Text piece(String kind, String cell, KnownNames equipment) {
    Utf8Text name = nameIn(kind, cell, equipment, Set.of());
    require(
        equipment.has(name.toString()),
        "the board has no "
            + kind
            + " "
            + quoted(cell)
            + (kind.equals("crane") && cell.strip().matches(".*[, /].*")
                ? "; put semicolons between cranes"
                : ""));
    return name;
  }

  private static Utf8Text nameIn(String what, String cell, KnownNames known, Set<String> taken) {
    String name = known.meantBy(what, cell, taken);
    require(!name.isEmpty(), "the " + what + " is empty");
    if (!known.has(name)) {
      requireUnrounded(what, cell);
    }
    return checked(what, name, Limits.MAX_NAME_BYTES);
  }

  private static Utf8Text textIn(
      String what, CsvTable.Row row, int column, Utf8Text old, int maxBytes) {
    if (column < 0) {
      return old;
    }
    String was = old.toString();
    requireCell(what, row, column, !SpreadsheetValues.plain(was).isEmpty());
    String cell = row.cell(column);
    String text = CsvEscapes.unescaped(cell);
    if (was.isEmpty() ? CsvCells.stripped(cell).isEmpty() : isUnchanged(was, cell)) {
      return old;
    }
    requireUnrounded(what, cell);
    if (!CsvEscapes.isMarked(cell)) {
      requireNoDate(what, was, cell);
    }
    Utf8Text result = checked(what, text, maxBytes);
    require(
        !(text.lines().count() > 1 && CELLS_OF_A_CALL.matcher(text).find()),
        "the " + what + " holds other rows of the table, so a quotation mark in it is not closed");
    return result;
  }

  private static boolean isUnchanged(String was, String cell) {
    String text = CsvEscapes.unescaped(cell);
    return cell.equals(was)
        || text.equals(was)
        || SpreadsheetValues.plain(CsvEscapes.escaped(was)).equals(SpreadsheetValues.plain(cell))
        || (!CsvEscapes.isMarked(cell) && SpreadsheetValues.isSame(was, text));
  }

  /** A row may leave out its last cells if they are empty, but a lost separator shifts them. */
  private static void requireCell(String what, CsvTable.Row row, int column, boolean hasValue) {
    require(
        !hasValue || column < row.cells().size(),
        "it ends before the column "
            + quoted(what)
            + ", in which the call has a value; give it a cell for each heading");
  }

  private static void requireUnrounded(String what, String cell) {
    if (SpreadsheetValues.isRounded(cell)) {
      throw new BadInputException(
          "the %s %s is a number that a spreadsheet has shortened; format its column as text"
              .formatted(what, quoted(cell)));
    }
  }

  private static void requireNoDate(String what, String old, String cell) {
    if (SpreadsheetValues.mayBeDateOf(old, cell)) {
      throw new BadInputException(
          "the %s %s may be a date that a spreadsheet has made of %s; if you mean it, put an apostrophe before it"
              .formatted(what, quoted(cell), quoted(old)));
    }
  }

  private static Utf8Text checked(String what, String value, int maxBytes) {
    Utf8Text text = Utf8Text.of(value);
    require(text.toString().equals(value), "the " + what + " has half of a surrogate pair");
    require(
        text.length() <= maxBytes,
        "the " + what + " " + quoted(value) + " is over " + maxBytes + " bytes long");
    return text;
  }

  /** An empty cell means no field, unless the call has that field empty. */
  private List<CustomField> fieldsIn(CsvTable.Row row, List<CustomField> old) {
    var values = new TreeMap<Utf8Text, Utf8Text>();
    for (CustomField field : old) {
      Utf8Text value = fieldIn(row, field.name(), field.value());
      if (value.length() > 0 || field.value().length() == 0) {
        values.put(field.name(), value);
      }
    }
    for (int column = 0; column < row.cells().size(); column++) {
      Utf8Text name = row.cell(column).isEmpty() ? null : fieldsByColumn.get(column);
      if (name != null && !values.containsKey(name)) {
        values.put(name, fieldIn(row, name, Utf8Text.EMPTY));
      }
    }
    require(
        values.size() <= Limits.MAX_CUSTOM_FIELDS,
        "a call has up to " + Limits.MAX_CUSTOM_FIELDS + " fields of its own");
    return values.entrySet().stream()
        .map(it -> new CustomField(it.getKey(), it.getValue()))
        .toList();
  }

  private Utf8Text fieldIn(CsvTable.Row row, Utf8Text name, Utf8Text old) {
    int column = columnsByField.getOrDefault(name, -1);
    return textIn(name.toString(), row, column, old, Limits.MAX_CUSTOM_VALUE_BYTES);
  }

  private State finish() {
    var contents =
        new Parser.Contents(
            present.equipment(), calls, present.reusedBerths(), present.reusedCranes());
    try {
      return BerthPlanApp.fill(new BerthPlan(), contents);
    } catch (BadInputException e) {
      String cause =
          WINDOW
              .matcher(String.valueOf(e.getMessage()))
              .replaceFirst(it -> "from " + timeOf(it.group(1)) + " to " + timeOf(it.group(2)));
      Matcher named = NAMED_CALLS.matcher(cause);
      String rows =
          (named.find() ? Stream.of(named.group(1), named.group(2)) : Stream.<String>empty())
              .map(rowsById::get)
              .filter(Objects::nonNull)
              .sorted()
              .map(row -> "row " + row)
              .collect(joining(" and "));
      throw new BadInputException(rows.isEmpty() ? cause : rows + ": " + cause);
    }
  }

  private String timeOf(String seconds) {
    return CsvTimes.written(Long.parseLong(seconds), zone);
  }

  private static void require(boolean holds, String cause) {
    if (!holds) {
      throw new BadInputException(cause);
    }
  }
}
