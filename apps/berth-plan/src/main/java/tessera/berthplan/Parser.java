package tessera.berthplan;

import static java.util.Objects.requireNonNullElse;
import static tessera.berthplan.Op.Fields.ABSENT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.app.ParseCache;

/**
 * Reads edits and whole plans. An unknown field is an error: a misspelt {@code ifVersion} that was
 * ignored would overwrite another planner's work.
 */
final class Parser {
  /** A parsed plan that has not yet been validated. */
  record Contents(
      Op.Equip equipment,
      List<Call> calls,
      List<Utf8Text> reusedBerths,
      List<Utf8Text> reusedCranes) {
    List<Utf8Text> names(EquipmentKind kind) {
      return kind == EquipmentKind.BERTH ? equipment.addBerths() : equipment.addCranes();
    }

    List<Utf8Text> reused(EquipmentKind kind) {
      return kind == EquipmentKind.BERTH ? reusedBerths : reusedCranes;
    }
  }

  /** The fields that an operation may have. */
  private record Form(List<JsonKeyword> fields, int bits) {
    static Form of(JsonKeyword... fields) {
      return new Form(List.of(fields), Arrays.stream(fields).mapToInt(JsonKeyword::bit).sum());
    }

    /** Also accepts a field beyond those of the first API, which the error message lists. */
    Form extendedBy(JsonKeyword field) {
      return new Form(fields, bits | field.bit());
    }

    void check(JsonInput in, int given) {
      if ((given & ~bits) != 0) {
        JsonKeyword stray = JsonKeyword.values()[Integer.numberOfTrailingZeros(given & ~bits)];
        throw in.error("can't have '" + stray + "'; this operation takes " + fields);
      }
    }
  }

  private static final Form BOOK_FORM = Form.of(JsonKeyword.OP, JsonKeyword.CALL);
  private static final Form AMEND_FORM =
      Form.of(JsonKeyword.OP, JsonKeyword.ID, JsonKeyword.IF_VERSION, JsonKeyword.SET);
  private static final Form CANCEL_FORM =
      Form.of(JsonKeyword.OP, JsonKeyword.ID, JsonKeyword.IF_VERSION);
  private static final Form EQUIP_FORM =
      Form.of(
              JsonKeyword.OP,
              JsonKeyword.ADD_BERTHS,
              JsonKeyword.REMOVE_BERTHS,
              JsonKeyword.ADD_CRANES,
              JsonKeyword.REMOVE_CRANES)
          .extendedBy(JsonKeyword.TIME_ZONE)
          .extendedBy(JsonKeyword.IF_BERTHS)
          .extendedBy(JsonKeyword.IF_CRANES)
          .extendedBy(JsonKeyword.IF_TIME_ZONE);

  /** An operation's objects take at most a few times its text. */
  private static final ThreadLocal<ParseCache<List<Op>>> RECENT =
      ThreadLocal.withInitial(() -> new ParseCache<>(Parser::ops, ops -> true));

  private Parser() {}

  static ParseCache<List<Op>> recent() {
    return RECENT.get();
  }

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
    List<Utf8Text> berths = List.of();
    List<Utf8Text> cranes = List.of();
    List<Call> calls = List.of();
    List<Utf8Text> reusedBerths = List.of();
    List<Utf8Text> reusedCranes = List.of();
    Utf8Text timeZone = null;
    in.beginObject();
    for (JsonKeyword field = in.nextField(); field != null; field = in.nextField()) {
      switch (field) {
        case BERTHS -> berths = in.list(JsonInput::name);
        case CRANES -> cranes = in.list(JsonInput::name);
        case CALLS -> calls = callsById(in, keepVersions);
        case REUSED_BERTHS -> reusedBerths = in.list(JsonInput::name);
        case REUSED_CRANES -> reusedCranes = in.list(JsonInput::name);
        case TIME_ZONE -> timeZone = in.text(Limits.MAX_NAME_BYTES);
        default -> throw in.error("is unknown; a plan has berths, cranes and calls");
      }
    }
    return new Contents(
        new Op.Equip(berths, List.of(), cranes, List.of(), timeZone, QuayGuard.NONE),
        calls,
        reusedBerths,
        reusedCranes);
  }

  private static List<Call> callsById(JsonInput in, boolean keepVersions) {
    var calls = new ArrayList<Call>();
    in.beginObject();
    for (Utf8Text id = in.nextKey(Utf8Text.EMPTY); id != null; id = in.nextKey(id)) {
      Call call = call(in);
      if (!call.id().equals(id)) {
        throw in.error("must have its key as its id");
      }
      calls.add(keepVersions ? call : call.withVersion(0));
    }
    return calls;
  }

  /**
   * Reads one operation. The field that names its type may come last, so all fields are read before
   * their combination is checked.
   */
  private static Op op(JsonInput in) {
    JsonKeyword op = null;
    Utf8Text id = null;
    Call call = null;
    Op.Fields set = null;
    OptionalLong ifVersion = OptionalLong.empty();
    List<Utf8Text> addBerths = List.of();
    List<Utf8Text> removeBerths = List.of();
    List<Utf8Text> addCranes = List.of();
    List<Utf8Text> removeCranes = List.of();
    Utf8Text timeZone = null;
    List<Utf8Text> ifBerths = null;
    List<Utf8Text> ifCranes = null;
    Utf8Text ifTimeZone = null;
    int given = 0;
    in.beginObject();
    for (JsonKeyword field = in.nextField(); field != null; field = in.nextField()) {
      given |= field.bit();
      switch (field) {
        case OP -> op = in.word();
        case ID -> id = in.name();
        case CALL -> call = call(in);
        case SET -> set = amendment(in);
        case IF_VERSION -> ifVersion = OptionalLong.of(in.integer());
        case ADD_BERTHS -> addBerths = in.list(JsonInput::name);
        case REMOVE_BERTHS -> removeBerths = in.list(JsonInput::name);
        case ADD_CRANES -> addCranes = in.list(JsonInput::name);
        case REMOVE_CRANES -> removeCranes = in.list(JsonInput::name);
        case TIME_ZONE -> timeZone = in.text(Limits.MAX_NAME_BYTES);
        case IF_BERTHS -> ifBerths = in.list(JsonInput::name);
        case IF_CRANES -> ifCranes = in.list(JsonInput::name);
        case IF_TIME_ZONE -> ifTimeZone = in.text(Limits.MAX_NAME_BYTES);
        default -> throw in.error("is no field of any operation; check its spelling, or remove it");
      }
    }
    switch (required(in, "op", op)) {
      case BOOK -> {
        BOOK_FORM.check(in, given);
        return new Op.Book(required(in, "call", call));
      }
      case AMEND -> {
        AMEND_FORM.check(in, given);
        return new Op.Amend(required(in, "id", id), ifVersion, required(in, "set", set));
      }
      case CANCEL -> {
        CANCEL_FORM.check(in, given);
        return new Op.Cancel(required(in, "id", id), ifVersion);
      }
      case EQUIP -> {
        EQUIP_FORM.check(in, given);
        var guard = new QuayGuard(ifBerths, ifCranes, ifTimeZone);
        return new Op.Equip(addBerths, removeBerths, addCranes, removeCranes, timeZone, guard);
      }
      default ->
          throw in.error("has the op '" + in.spelling() + "'; use book, amend, cancel or equip");
    }
  }

  /** Reads a call. It may include a version, as a call that was read from another board does. */
  private static Call call(JsonInput in) {
    Op.Fields given = fields(in);
    return new Call(
        required(in, "id", given.id()),
        requireNonNullElse(given.vessel(), Utf8Text.EMPTY),
        required(in, "berth", given.berth()),
        requireNonNullElse(given.cranes(), List.of()),
        required(in, "start", given.start()),
        required(in, "end", given.end()),
        requireNonNullElse(given.note(), Utf8Text.EMPTY),
        requireNonNullElse(given.fields(), List.of()),
        given.version() == ABSENT ? 0 : given.version());
  }

  private static Op.Fields amendment(JsonInput in) {
    Op.Fields set = fields(in);
    if (set.id() != null || set.version() != ABSENT) {
      throw in.error("can change neither 'id' nor 'version'; leave them out");
    }
    return set;
  }

  private static Op.Fields fields(JsonInput in) {
    Utf8Text id = null;
    Utf8Text vessel = null;
    Utf8Text berth = null;
    List<Utf8Text> cranes = null;
    long start = ABSENT;
    long end = ABSENT;
    Utf8Text note = null;
    List<CustomField> custom = null;
    long version = ABSENT;
    in.beginObject();
    for (JsonKeyword field = in.nextField(); field != null; field = in.nextField()) {
      switch (field) {
        case ID -> id = in.name();
        case VESSEL -> vessel = in.text(Limits.MAX_NAME_BYTES);
        case BERTH -> berth = in.name();
        case CRANES -> cranes = distinctNames(in);
        case START -> start = in.integer();
        case END -> end = in.integer();
        case NOTE -> note = in.text(Limits.MAX_NOTE_BYTES);
        case FIELDS -> custom = customFields(in);
        case VERSION -> version = in.integer();
        default ->
            throw in.error("is unknown; a call has id, vessel, berth, cranes, start, end and note");
      }
    }
    return new Op.Fields(id, vessel, berth, cranes, start, end, note, custom, version);
  }

  /** Reads the operator's own fields, and sorts them so that equal plans are written alike. */
  private static List<CustomField> customFields(JsonInput in) {
    var fields = new ArrayList<CustomField>(2);
    in.beginObject();
    for (Utf8Text name = in.nextKey(Utf8Text.EMPTY); name != null; name = in.nextKey(name)) {
      if (name.length() == 0 || name.length() > Limits.MAX_NAME_BYTES) {
        throw in.error("must have a name of 1 to " + Limits.MAX_NAME_BYTES + " bytes");
      }
      if (fields.size() == Limits.MAX_CUSTOM_FIELDS) {
        throw in.error("is one too many; a call has up to " + Limits.MAX_CUSTOM_FIELDS + " fields");
      }
      fields.add(new CustomField(name, in.text(Limits.MAX_CUSTOM_VALUE_BYTES)));
    }
    fields.sort(Comparator.comparing(CustomField::name));
    return fields;
  }

  private static List<Utf8Text> distinctNames(JsonInput in) {
    List<Utf8Text> names = in.list(JsonInput::name);
    if (hasRepeats(names)) {
      throw in.error("names a crane twice; name each once");
    }
    return names;
  }

  private static boolean hasRepeats(List<Utf8Text> names) {
    return switch (names.size()) {
      case 0, 1 -> false;
      case 2 -> names.get(0).equals(names.get(1));
      default -> new HashSet<>(names).size() < names.size();
    };
  }

  private static long required(JsonInput in, String field, long value) {
    if (value == ABSENT) {
      throw in.error("needs '" + field + "'");
    }
    return value;
  }

  private static <T> T required(JsonInput in, String field, @Nullable T value) {
    if (value == null) {
      throw in.error("needs '" + field + "'");
    }
    return value;
  }
}
