package tessera.bench.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/** Live statistics of a run, which the drivers write and another thread prints. */
public final class Progress {
  private final List<Source> sources = new ArrayList<>();
  private final LongAdder unconfirmed = new LongAdder();
  private final LongAdder givenUp = new LongAdder();
  private volatile boolean wrong;
  private long applied;

  /** The handle through which one driver reports. */
  final class Source {
    private final SingleWriterRecorder waitsMicros = new SingleWriterRecorder(2);

    void onDue() {
      unconfirmed.increment();
    }

    void onConfirmed(long waitNanos) {
      unconfirmed.decrement();
      waitsMicros.recordValue(NANOSECONDS.toMicros(waitNanos));
    }

    void onGivenUp(boolean overloaded) {
      if (overloaded) {
        unconfirmed.decrement();
      } else {
        givenUp.increment();
      }
    }

    void onWrong() {
      wrong = true;
    }
  }

  Source newSource() {
    var source = new Source();
    sources.add(source);
    return source;
  }

  public boolean sawWrongAnswer() {
    return wrong;
  }

  public long unconfirmed() {
    return unconfirmed.sum();
  }

  /** Returns the number of edits applied in the interval of the latest {@link #line}. */
  public long applied() {
    return applied;
  }

  /** What has happened since the last call. */
  public String line() {
    var waits = new Histogram(2);
    sources.forEach(source -> waits.add(source.waitsMicros.getIntervalHistogram()));
    applied = waits.getTotalCount();
    return String.format(
        Locale.ROOT,
        "%,9d applied   p50 %7.1f   p99 %7.1f   longest %7.1f ms   %,d waiting%s",
        applied,
        waits.getValueAtPercentile(50) / 1e3,
        waits.getValueAtPercentile(99) / 1e3,
        waits.getMaxValue() / 1e3,
        unconfirmed.sum() - givenUp.sum(),
        givenUp.sum() == 0 ? "" : ", " + givenUp.sum() + " given up");
  }
}
