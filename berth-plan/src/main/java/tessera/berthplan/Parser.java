package tessera.berthplan;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads edits and whole plans. An unknown field is an error: a misspelt {@code ifVersion} that was
 * ignored would overwrite another planner's work.
 */
final class Parser {
  /** A whole plan, not yet known to be lawful. */
  record Contents(Op.Equip equipment, List<Call> calls) {}

  private static final List<String> BOOK = List.of("op", "call");
  private static final List<String> AMEND = List.of("op", "id", "ifVersion", "set");
  private static final List<String> CANCEL = List.of("op", "id", "ifVersion");
  private static final List<String> EQUIP =
      List.of("op", "addBerths", "removeBerths", "addCranes", "removeCranes");

  private Parser() {}

  static List<Op> ops(byte[] json) {
    return JsonInput.read(json, "ops", Parser::ops);
  }

  static List<Op> ops(JsonInput in) {
    List<Op> ops = in.list(Parser::op);
    if (ops.isEmpty()) {
      throw in.error("must hold at least one operation");
    }
    return ops;
  }

  static Contents plan(byte[] json, String root, boolean keepVersions) {
    return JsonInput.read(json, root, in -> plan(in, keepVersions));
  }

  static Contents plan(JsonInput in, boolean keepVersions) {
    List<Text> berths = List.of();
    List<Text> cranes = List.of();
    List<Call> calls = List.of();
    in.beginObject();
    for (String field = in.nextField(); field != null; field = in.nextField()) {
      switch (field) {
        case "berths" -> berths = in.list(JsonInput::name);
        case "cranes" -> cranes = in.list(JsonInput::name);
        case "calls" -> calls = callsById(in, keepVersions);
        default -> throw in.error("is unknown; a plan has berths, cranes and calls");
      }
    }
    return new Contents(new Op.Equip(berths, List.of(), cranes, List.of()), calls);
  }

  private static List<Call> callsById(JsonInput in, boolean keepVersions) {
    var calls = new ArrayList<Call>();
    in.beginObject();
    for (Text id = in.nextKey(); id != null; id = in.nextKey()) {
      Call call = call(in);
      if (!call.id().equals(id)) {
        throw in.error("must have its key as its id");
      }
      calls.add(keepVersions ? call : call.withVersion(0));
    }
    return calls;
  }

  /**
   * The field that says which operation it is may come last, so all are read before any is judged.
   */
  private static Op op(JsonInput in) {
    String op = null;
    Text id = null;
    Call call = null;
    Op.Fields set = null;
    OptionalLong ifVersion = OptionalLong.empty();
    List<Text> addBerths = List.of();
    List<Text> removeBerths = List.of();
    List<Text> addCranes = List.of();
    List<Text> removeCranes = List.of();
    var given = new ArrayList<String>(AMEND.size());
    in.beginObject();
    for (String field = in.nextField(); field != null; field = in.nextField()) {
      given.add(field);
      switch (field) {
        case "op" -> op = in.word();
        case "id" -> id = in.name();
        case "call" -> call = call(in);
        case "set" -> set = amendment(in);
        case "ifVersion" -> ifVersion = OptionalLong.of(in.integer());
        case "addBerths" -> addBerths = in.list(JsonInput::name);
        case "removeBerths" -> removeBerths = in.list(JsonInput::name);
        case "addCranes" -> addCranes = in.list(JsonInput::name);
        case "removeCranes" -> removeCranes = in.list(JsonInput::name);
        default -> throw in.error("is no field of any operation; check its spelling, or remove it");
      }
    }
    switch (required(in, "op", op)) {
      case "book" -> {
        allowOnly(in, BOOK, given);
        return new Op.Book(required(in, "call", call));
      }
      case "amend" -> {
        allowOnly(in, AMEND, given);
        return new Op.Amend(required(in, "id", id), ifVersion, required(in, "set", set));
      }
      case "cancel" -> {
        allowOnly(in, CANCEL, given);
        return new Op.Cancel(required(in, "id", id), ifVersion);
      }
      case "equip" -> {
        allowOnly(in, EQUIP, given);
        return new Op.Equip(addBerths, removeBerths, addCranes, removeCranes);
      }
      default -> throw in.error("has the op '" + op + "'; use book, amend, cancel or equip");
    }
  }

  /** It may bring a version, as one that was read from another board does. */
  private static Call call(JsonInput in) {
    Op.Fields given = fields(in);
    return new Call(
        required(in, "id", given.id()),
        requireNonNullElse(given.vessel(), Text.EMPTY),
        required(in, "berth", given.berth()),
        requireNonNullElse(given.cranes(), List.of()),
        required(in, "start", given.start()),
        required(in, "end", given.end()),
        requireNonNullElse(given.note(), Text.EMPTY),
        requireNonNullElse(given.version(), 0L));
  }

  private static Op.Fields amendment(JsonInput in) {
    Op.Fields set = fields(in);
    if (set.id() != null || set.version() != null) {
      throw in.error("can change neither 'id' nor 'version'; leave them out");
    }
    return set;
  }

  private static Op.Fields fields(JsonInput in) {
    Text id = null;
    Text vessel = null;
    Text berth = null;
    List<Text> cranes = null;
    Long start = null;
    Long end = null;
    Text note = null;
    Long version = null;
    in.beginObject();
    for (String field = in.nextField(); field != null; field = in.nextField()) {
      switch (field) {
        case "id" -> id = in.name();
        case "vessel" -> vessel = in.text(Limits.MAX_NAME_BYTES);
        case "berth" -> berth = in.name();
        case "cranes" -> cranes = distinctNames(in);
        case "start" -> start = in.integer();
        case "end" -> end = in.integer();
        case "note" -> note = in.text(Limits.MAX_NOTE_BYTES);
        case "version" -> version = in.integer();
        default ->
            throw in.error("is unknown; a call has id, vessel, berth, cranes, start, end and note");
      }
    }
    return new Op.Fields(id, vessel, berth, cranes, start, end, note, version);
  }

  private static List<Text> distinctNames(JsonInput in) {
    List<Text> names = in.list(JsonInput::name);
    if (hasRepeats(names)) {
      throw in.error("names a crane twice; name each once");
    }
    return names;
  }

  private static boolean hasRepeats(List<Text> names) {
    return switch (names.size()) {
      case 0, 1 -> false;
      case 2 -> names.get(0).equals(names.get(1));
      default -> new HashSet<>(names).size() < names.size();
    };
  }

  private static void allowOnly(JsonInput in, List<String> allowed, List<String> given) {
    for (String field : given) {
      if (!allowed.contains(field)) {
        throw in.error("can't have '" + field + "'; this operation takes " + allowed);
      }
    }
  }

  private static <T> T required(JsonInput in, String field, @Nullable T value) {
    if (value == null) {
      throw in.error("needs '" + field + "'");
    }
    return value;
  }
}
