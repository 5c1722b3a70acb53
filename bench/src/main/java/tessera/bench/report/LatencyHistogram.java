package tessera.bench.report;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** A latency histogram in which an unanswered request counts as slower than all the others. */
public final class LatencyHistogram {
  /**
   * The JSON form. The millisecond values are for readers, and are null if infinite. Merging uses
   * the other fields.
   */
  record Stored(
      long count,
      long unanswered,
      @Nullable Double p50Ms,
      @Nullable Double p99Ms,
      @Nullable Double p999Ms,
      @Nullable Double longestMs,
      String hdrMicros) {}

  private final Histogram micros;
  private long begun;

  public LatencyHistogram() {
    this(new Histogram(3), 0);
  }

  private LatencyHistogram(Histogram micros, long begun) {
    this.micros = micros;
    this.begun = begun;
    micros.setAutoResize(true);
  }

  /** Returns a histogram that is accurate to 1%, and small enough to keep one for each second. */
  static LatencyHistogram coarse() {
    return new LatencyHistogram(new Histogram(2), 0);
  }

  public void begin(int waits) {
    begun += waits;
  }

  public void end(long nanos) {
    micros.recordValue(NANOSECONDS.toMicros(nanos));
  }

  public void add(long nanos) {
    begin(1);
    end(nanos);
  }

  void add(LatencyHistogram other) {
    begun += other.begun;
    micros.add(other.micros);
  }

  /** Returns the latencies that remain without some that this histogram includes. */
  LatencyHistogram without(LatencyHistogram part) {
    Histogram rest = micros.copy();
    rest.subtract(part.micros);
    return new LatencyHistogram(rest, begun - part.begun);
  }

  public long count() {
    return begun;
  }

  public long unanswered() {
    return begun - micros.getTotalCount();
  }

  /**
   * Returns a percentile. It is infinite if that rank is among the unanswered, and NaN if the
   * histogram is empty.
   */
  public double millisAt(double percentile) {
    double rank = Math.ceil(percentile / 100 * begun - 1e-6);
    if (begun == 0) {
      return Double.NaN;
    } else if (rank > micros.getTotalCount()) {
      return Double.POSITIVE_INFINITY;
    }
    return micros.getValueAtPercentile(100 * (rank - 0.5) / micros.getTotalCount()) / 1e3;
  }

  @JsonValue
  Stored store() {
    ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoCompressedByteBuffer(buffer);
    String encoded = Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
    return new Stored(
        begun, unanswered(), finite(50), finite(99), finite(99.9), finite(100), encoded);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static LatencyHistogram restore(Stored stored) throws DataFormatException {
    ByteBuffer encoded = ByteBuffer.wrap(Base64.getDecoder().decode(stored.hdrMicros()));
    return new LatencyHistogram(
        Histogram.decodeFromCompressedByteBuffer(encoded, 0), stored.count());
  }

  private @Nullable Double finite(double percentile) {
    double millis = millisAt(percentile);
    return Double.isFinite(millis) ? millis : null;
  }
}
