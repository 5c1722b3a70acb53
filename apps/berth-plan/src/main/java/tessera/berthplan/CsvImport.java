package tessera.berthplan;

import static java.util.stream.Collectors.joining;
import static tessera.berthplan.CsvTable.quoted;

import java.text.Normalizer;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.app.BadInputException;
import tessera.app.State;

/**
 * Makes a plan of another's equipment and a table's calls. What a spreadsheet may have changed by
 * itself, such as spaces at the ends of a cell or the ends of its lines, changes no call.
 */
final class CsvImport {
  /** Finds the calls that a rejection names. */
  private static final Pattern NAMED_CALLS =
      Pattern.compile("calls? '(.*?)'(?: and '(.*?)')? [a-z]");

  private static final Pattern WHOLE_NUMBER =
      Pattern.compile("([1-9]\\d{0,2}(?:[,.\\h]\\d{3}){2,6}|\\d{1,20})(?:[.,]0{1,2})?");

  private static final Pattern ROUNDED_NUMBER = Pattern.compile("\\d[.,]\\d{1,20}E\\+\\d\\d");

  private final Parser.Contents present;
  private final Map<Utf8Text, Call> before;
  private final Optional<ZoneId> zone;
  private final Set<Utf8Text> berths;
  private final Set<Utf8Text> cranes;
  private final Set<Utf8Text> fieldNames = new HashSet<>();
  private final Map<String, List<Utf8Text>> fieldsByLowerCase;
  private final List<Call> calls = new ArrayList<>();
  private final Map<String, Long> rowsById = new HashMap<>();

  private CsvImport(Parser.Contents present) {
    this.present = present;
    this.before = PlanDiff.byId(present.calls());
    for (Call call : present.calls()) {
      call.fields().forEach(field -> fieldNames.add(field.name()));
    }
    this.zone = CsvCells.zoneOf(present);
    this.fieldsByLowerCase =
        fieldNames.stream().collect(Collectors.groupingBy(CsvImport::lowerCaseOf));
    this.berths = new HashSet<>(present.equipment().addBerths());
    this.cranes = new HashSet<>(present.equipment().addCranes());
  }

  static State into(Parser.Contents present, String csv) {
    var reader = new CsvImport(present);
    CsvTable.read(csv, reader::add);
    return reader.finish();
  }

  private void add(CsvTable.Row row) {
    try {
      Call call = callIn(row);
      Long earlier = rowsById.put(call.id().toString(), row.number());
      require(earlier == null, "the id '" + call.id() + "' is in row " + earlier + " too");
      require(
          calls.size() < Limits.MAX_CALLS, "a board holds at most " + Limits.MAX_CALLS + " calls");
      calls.add(call);
    } catch (BadInputException e) {
      throw CsvTable.error(row.number(), String.valueOf(e.getMessage()));
    }
  }

  private Call callIn(CsvTable.Row row) {
    Utf8Text id = nameIn("id", row.cell("id"), before.keySet());
    Call old = before.get(id);
    require(
        !row.cell("berth").isEmpty() || !row.cell("start").isEmpty(),
        "it has neither a berth nor a start; every row under the headings must be a call");
    Utf8Text berth = piece("berth", row.cell("berth"), berths);
    long start = timeIn(row, "start");
    long end = timeIn(row, "end");
    require(start < end, "the call must start before it ends");
    return new Call(
        id,
        textIn(
            "vessel", row.cell("vessel"), old == null ? null : old.vessel(), Limits.MAX_NAME_BYTES),
        berth,
        old != null && row.cell("cranes").equals(CsvCells.ofCranes(old.cranes()))
            ? old.cranes()
            : cranesIn(row.cell("cranes")),
        start,
        end,
        textIn("note", row.cell("note"), old == null ? null : old.note(), Limits.MAX_NOTE_BYTES),
        fieldsIn(row, old == null ? List.of() : old.fields()),
        0);
  }

  private long timeIn(CsvTable.Row row, String column) {
    String cell = row.cell(column);
    require(!cell.isEmpty(), "the " + column + " is empty");
    try {
      long seconds = CsvCells.timeIn(cell, zone);
      require(Math.abs(seconds) <= Limits.MAX_INTEGER, "is too far from the present");
      return seconds;
    } catch (BadInputException e) {
      throw new BadInputException("the " + column + " " + quoted(cell) + " " + e.getMessage());
    }
  }

  private List<Utf8Text> cranesIn(String cell) {
    var names = new LinkedHashSet<Utf8Text>();
    for (String name : CsvCells.cranesIn(cell)) {
      require(
          names.add(piece("crane", name, cranes)), "the crane " + quoted(name) + " is there twice");
    }
    return List.copyOf(names);
  }

  private static Utf8Text piece(String kind, String cell, Set<Utf8Text> equipment) {
    Utf8Text name = nameIn(kind, cell, equipment);
    require(
        equipment.contains(name),
        "the board has no "
            + kind
            + " "
            + quoted(cell)
            + (kind.equals("crane") && cell.matches(".*[, /].*")
                ? "; put semicolons between cranes"
                : ""));
    return name;
  }

  /** A name has spaces at its ends only if it is known with them. */
  private static Utf8Text nameIn(String what, String cell, Set<Utf8Text> known) {
    String name = known.contains(Utf8Text.of(cell)) ? cell : CsvCells.stripped(cell);
    require(!name.isEmpty(), "the " + what + " is empty");
    return textIn(what, name, null, Limits.MAX_NAME_BYTES);
  }

  private static Utf8Text textIn(String what, String cell, @Nullable Utf8Text old, int maxBytes) {
    if (old != null && plain(old.toString()).equals(plain(cell))) {
      return old;
    }
    if (old != null && isRewrittenNumber(old.toString(), cell)) {
      return old;
    }
    require(
        !ROUNDED_NUMBER.matcher(cell).matches(),
        "the "
            + what
            + " "
            + quoted(cell)
            + " is a number that a spreadsheet has shortened; format its column as text");
    Utf8Text text = Utf8Text.of(cell);
    require(text.toString().equals(cell), "the " + what + " has half of a surrogate pair");
    require(
        text.length() <= maxBytes,
        "the " + what + " " + quoted(cell) + " is over " + maxBytes + " bytes long");
    return text;
  }

  /** A spreadsheet takes digits for a number, and writes that its own way: 0093 as 93 or 93.0. */
  private static boolean isRewrittenNumber(String old, String cell) {
    Matcher number = WHOLE_NUMBER.matcher(cell);
    return number.matches()
        && old.replaceFirst("^0+(?=.)", "").equals(number.group(1).replaceAll("\\D", ""));
  }

  private static String plain(String text) {
    String composed = Normalizer.normalize(text, Normalizer.Form.NFC);
    return CsvCells.stripped(composed).replace("\r\n", "\n").replace('\r', '\n');
  }

  /** An empty cell means no field, unless the call has that field empty. */
  private List<CustomField> fieldsIn(CsvTable.Row row, List<CustomField> old) {
    var was = new HashMap<Utf8Text, Utf8Text>();
    old.forEach(field -> was.put(field.name(), field.value()));
    var named = new HashSet<Utf8Text>();
    var values = new TreeMap<>(was);
    values.values().removeIf(value -> !plain(value.toString()).isEmpty());
    row.fields()
        .forEach(
            (heading, cell) -> {
              Utf8Text name = fieldNamed(heading);
              require(named.add(name), "two columns mean the field '" + name + "'");
              values.put(name, textIn(heading, cell, was.get(name), Limits.MAX_CUSTOM_VALUE_BYTES));
            });
    require(
        values.size() <= Limits.MAX_CUSTOM_FIELDS,
        "a call has up to " + Limits.MAX_CUSTOM_FIELDS + " fields of its own");
    return values.entrySet().stream()
        .map(it -> new CustomField(it.getKey(), it.getValue()))
        .toList();
  }

  /** A heading in another case means the plan's field, if that leaves no doubt. */
  private Utf8Text fieldNamed(String heading) {
    Utf8Text name = nameIn("heading", heading, fieldNames);
    if (fieldNames.contains(name)) {
      return name;
    }
    List<Utf8Text> alike = fieldsByLowerCase.getOrDefault(lowerCaseOf(name), List.of());
    return alike.size() == 1 ? alike.get(0) : name;
  }

  private static String lowerCaseOf(Utf8Text name) {
    return name.toString().toLowerCase(Locale.ROOT);
  }

  private State finish() {
    var contents =
        new Parser.Contents(
            present.equipment(), calls, present.reusedBerths(), present.reusedCranes());
    try {
      return BerthPlanApp.fill(new BerthPlan(), contents);
    } catch (BadInputException e) {
      String cause = String.valueOf(e.getMessage());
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

  private static void require(boolean holds, String cause) {
    if (!holds) {
      throw new BadInputException(cause);
    }
  }
}
