package tessera.server.gateway.timing;

import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import tessera.base.LogScale;
import tessera.server.gateway.json.JsonWriter;

/**
 * The times of many edits, in bounded memory. Confirmed edits that took about as long form a
 * <em>band</em>, which sums their time in each stage. Bands can be added across minutes and
 * servers, and still say where the median edit or the slowest hundredth spent its time.
 */
public final class TimeSummary {
  static final int MAX_SLOWEST = 16;

  /** A band is an array of the sum for each stage, followed by the number of its edits. */
  private static final int EDITS = Stage.ALL.size();

  /** The bands of moves follow those of other edits. */
  private final long[] @Nullable [] bands = new long[2 * LogScale.BUCKETS][];

  private final Queue<SlowEdit> slowest = new PriorityQueue<>(SlowEdit.QUICKEST_FIRST);

  void addConfirmed(boolean isMove, long micros, long[] stageNanos) {
    long[] band = band(LogScale.bucketOf(micros) + (isMove ? LogScale.BUCKETS : 0));
    for (int stage = 0; stage < EDITS; stage++) {
      band[stage] += stageNanos[stage];
    }
    band[EDITS]++;
  }

  boolean isAmongSlowest(long micros) {
    return slowest.size() < MAX_SLOWEST || micros > slowest.element().micros();
  }

  void addSlow(SlowEdit edit) {
    slowest.add(edit);
    if (slowest.size() > MAX_SLOWEST) {
      slowest.remove();
    }
  }

  void addAll(TimeSummary other) {
    other.slowest.forEach(this::addSlow);
    for (int index = 0; index < bands.length; index++) {
      long[] added = other.bands[index];
      for (int i = 0; added != null && i < added.length; i++) {
        band(index)[i] += added[i];
      }
    }
  }

  private long[] band(int index) {
    long[] band = bands[index];
    if (band == null) {
      band = new long[EDITS + 1];
      bands[index] = band;
    }
    return band;
  }

  /** Writes the fields of the answer to {@code GET /v1/edit-times}. */
  public void write(JsonWriter json) {
    writeBands(json.name("edits"), 0);
    writeBands(json.name("moves"), LogScale.BUCKETS);
    json.name("slowest").beginArray();
    slowest.stream().sorted(SlowEdit.QUICKEST_FIRST.reversed()).forEach(edit -> write(json, edit));
    json.endArray();
  }

  private void writeBands(JsonWriter json, int firstIndex) {
    json.beginArray();
    for (int bucket = 0; bucket < LogScale.BUCKETS; bucket++) {
      long[] band = bands[firstIndex + bucket];
      if (band != null) {
        json.beginObject().field("belowMicros", LogScale.ceilingOf(bucket));
        json.field("count", band[EDITS]).name("stageMicros").beginObject();
        Stage.ALL.forEach(stage -> writeUnlessZero(json, stage, band[stage.ordinal()] / 1_000));
        json.endObject().endObject();
      }
    }
    json.endArray();
  }

  private static void write(JsonWriter json, SlowEdit edit) {
    json.beginObject().field("time", edit.timeMillis()).field("board", edit.board());
    json.field("confirmed", edit.isConfirmed()).field("micros", edit.micros());
    if (edit.awaited() != null) {
      json.field("waitedFor", edit.awaited().host().name());
    }
    json.name("stageMicros").beginObject();
    Stage.ALL.forEach(it -> writeUnlessZero(json, it, edit.stageMicros().get(it.ordinal())));
    json.endObject().endObject();
  }

  private static void writeUnlessZero(JsonWriter json, Stage stage, long micros) {
    if (micros != 0) {
      json.field(stage.label(), micros);
    }
  }
}
