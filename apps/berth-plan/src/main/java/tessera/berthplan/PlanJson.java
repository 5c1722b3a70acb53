package tessera.berthplan;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Writes a plan as compact JSON, and says what each part adds to its size without writing it. Every
 * part is counted with a comma, so a whole plan's count is up to three bytes too high. The time
 * zone, the reused names and a call's custom fields are left out where there are none. Reused names
 * are not counted, so recording one never makes a plan full.
 */
final class PlanJson {
  static final int EMPTY_BYTES = "{'berths':[],'cranes':[],'calls':{}}".length();

  private static final int CALL_FRAME_BYTES =
      "'':{'id':'','vessel':'','berth':'','cranes':[],'start':,'end':,'note':'','version':},"
          .length();

  private static final Utf8Text BERTHS = syntax("{'berths':[");
  private static final Utf8Text CRANES = syntax("],'cranes':[");
  private static final Utf8Text CALLS = syntax("],'calls':{");
  private static final Utf8Text CALL_ID = syntax(":{'id':");
  private static final Utf8Text CALL_VESSEL = syntax(",'vessel':");
  private static final Utf8Text CALL_BERTH = syntax(",'berth':");
  private static final Utf8Text CALL_CRANES = syntax(",'cranes':[");
  private static final Utf8Text CALL_START = syntax("],'start':");
  private static final Utf8Text CALL_END = syntax(",'end':");
  private static final Utf8Text CALL_NOTE = syntax(",'note':");
  private static final Utf8Text CALL_VERSION = syntax(",'version':");
  private static final Utf8Text CALL_FIELDS = syntax(",'fields':{");
  private static final Utf8Text TIME_ZONE = syntax(",'timeZone':");
  private static final Utf8Text REUSED_BERTHS = syntax(",'reusedBerths':[");
  private static final Utf8Text REUSED_CRANES = syntax(",'reusedCranes':[");

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(19).toArray();

  private final byte[] json;
  private int at;

  private PlanJson(int bytes) {
    json = new byte[bytes];
  }

  static byte[] write(
      Equipment ofBerths,
      Equipment ofCranes,
      List<Call> calls,
      Utf8Text timeZone,
      int countedBytes) {
    List<Utf8Text> berths = ofBerths.inOrder();
    List<Utf8Text> cranes = ofCranes.inOrder();
    List<Utf8Text> reusedBerths = ofBerths.reusedInOrder();
    List<Utf8Text> reusedCranes = ofCranes.reusedInOrder();
    int reusedBytes = bytesOf(REUSED_BERTHS, reusedBerths) + bytesOf(REUSED_CRANES, reusedCranes);
    long spareCommas = Stream.of(berths, cranes, calls).filter(list -> !list.isEmpty()).count();
    var out = new PlanJson(countedBytes + reusedBytes - (int) spareCommas);
    out.put(BERTHS).names(berths).put(CRANES).names(cranes).put(CALLS);
    for (int i = 0; i < calls.size(); i++) {
      out.commaBefore(i).call(calls.get(i));
    }
    out.put('}');
    if (timeZone.length() > 0) {
      out.put(TIME_ZONE).string(timeZone);
    }
    out.unlessEmpty(REUSED_BERTHS, reusedBerths).unlessEmpty(REUSED_CRANES, reusedCranes).put('}');
    if (out.at != out.json.length) {
      throw new IllegalStateException("a plan's JSON has the size that was counted");
    }
    return out.json;
  }

  static int bytesOfEquipment(Utf8Text name) {
    return JsonStrings.bytesOf(name) + "'',".length();
  }

  static int bytesOfTimeZone(Utf8Text name) {
    return name.length() == 0 ? 0 : TIME_ZONE.length() + JsonStrings.bytesOf(name) + "''".length();
  }

  static int bytesOf(Call call) {
    return bytesOfShortParts(call)
        + bytesOfCranes(call.cranes())
        + JsonStrings.bytesOf(call.note());
  }

  /** An edit may have thousands of amendments, so cranes and a note that stay are not counted. */
  @SuppressWarnings("ReferenceEquality")
  static int growthBetween(Call old, Call call) {
    int bytes = bytesOfShortParts(call) - bytesOfShortParts(old);
    if (old.cranes() != call.cranes()) {
      bytes += bytesOfCranes(call.cranes()) - bytesOfCranes(old.cranes());
    }
    if (old.note() != call.note()) {
      bytes += JsonStrings.bytesOf(call.note()) - JsonStrings.bytesOf(old.note());
    }
    return bytes;
  }

  /** Works like the other {@code bytesOf}, for a {@link PackedCall}. */
  static int bytesOfPacked(byte[] packed, int call, long start, long end) {
    int cranes = PackedCall.craneCount(packed, call);
    int fields = PackedCall.fieldCount(packed, call);
    int bytes = CALL_FRAME_BYTES + Math.max(0, cranes * "'',".length() - ",".length());
    bytes += fields == 0 ? 0 : CALL_FIELDS.length() + fields * "'':'',".length();
    bytes += 2 * JsonStrings.bytesOf(packed, call + 1, PackedCall.valueOf(packed, call));
    int at = PackedCall.vesselOf(packed, call);
    for (int left = 2 + cranes + 2 * fields; left > 0; left--) {
      int next = PackedCall.afterName(packed, at);
      bytes += JsonStrings.bytesOf(packed, at + 1, next);
      at = next;
    }
    bytes += JsonStrings.bytesOf(packed, at, PackedCall.endOf(packed, call));
    return bytes + bytesOf(start) + bytesOf(end) + bytesOf(PackedCall.versionOf(packed, call));
  }

  static int bytesOfCranes(List<Utf8Text> cranes) {
    int bytes = cranes.isEmpty() ? 0 : -",".length();
    for (int i = 0; i < cranes.size(); i++) {
      bytes += bytesOfEquipment(cranes.get(i));
    }
    return bytes;
  }

  private static int bytesOfShortParts(Call call) {
    int bytes = CALL_FRAME_BYTES + 2 * JsonStrings.bytesOf(call.id());
    bytes += JsonStrings.bytesOf(call.vessel()) + JsonStrings.bytesOf(call.berth());
    bytes += bytesOf(call.fields());
    return bytes + bytesOf(call.start()) + bytesOf(call.end()) + bytesOf(call.version());
  }

  private static int bytesOf(List<CustomField> fields) {
    if (fields.isEmpty()) {
      return 0;
    }
    int bytes = CALL_FIELDS.length();
    for (CustomField field : fields) {
      // The closing brace takes the place of the last comma.
      bytes +=
          JsonStrings.bytesOf(field.name())
              + JsonStrings.bytesOf(field.value())
              + "'':'',".length();
    }
    return bytes;
  }

  /** The closing bracket takes the place of the last comma. */
  private static int bytesOf(Utf8Text opening, List<Utf8Text> names) {
    return names.isEmpty()
        ? 0
        : opening.length() + names.stream().mapToInt(PlanJson::bytesOfEquipment).sum();
  }

  private static int bytesOf(long number) {
    long magnitude = Math.abs(number) | 1;
    // 1233 / 4096 approximates log10(2), so this is the number of digits or one less.
    int digits = (Long.SIZE - Long.numberOfLeadingZeros(magnitude)) * 1233 / 4096;
    return digits + (magnitude < POWERS_OF_TEN[digits] ? 0 : 1) + (number < 0 ? 1 : 0);
  }

  private void call(Call call) {
    string(call.id()).put(CALL_ID).string(call.id());
    put(CALL_VESSEL).string(call.vessel());
    put(CALL_BERTH).string(call.berth());
    put(CALL_CRANES).names(call.cranes());
    put(CALL_START).number(call.start());
    put(CALL_END).number(call.end());
    put(CALL_NOTE).string(call.note());
    put(CALL_VERSION).number(call.version());
    if (!call.fields().isEmpty()) {
      fields(call.fields());
    }
    put('}');
  }

  private void fields(List<CustomField> fields) {
    put(CALL_FIELDS);
    for (int i = 0; i < fields.size(); i++) {
      commaBefore(i).string(fields.get(i).name()).put(':').string(fields.get(i).value());
    }
    put('}');
  }

  private PlanJson names(List<Utf8Text> names) {
    for (int i = 0; i < names.size(); i++) {
      commaBefore(i).string(names.get(i));
    }
    return this;
  }

  private PlanJson unlessEmpty(Utf8Text opening, List<Utf8Text> names) {
    return names.isEmpty() ? this : put(opening).names(names).put(']');
  }

  private PlanJson commaBefore(int index) {
    return index == 0 ? this : put(',');
  }

  private PlanJson string(Utf8Text text) {
    put('"');
    at = JsonStrings.write(text, json, at);
    return put('"');
  }

  private void number(long number) {
    int end = at + bytesOf(number);
    if (number < 0) {
      put('-');
    }
    long rest = Math.abs(number);
    for (int i = end - 1; i >= at; i--, rest /= 10) {
      json[i] = (byte) ('0' + rest % 10);
    }
    at = end;
  }

  private PlanJson put(Utf8Text syntax) {
    at = syntax.copyTo(json, at);
    return this;
  }

  private PlanJson put(char syntax) {
    json[at++] = (byte) syntax;
    return this;
  }

  private static Utf8Text syntax(String singleQuoted) {
    return Utf8Text.of(singleQuoted.replace('\'', '"'));
  }
}
