package tessera.bench.load;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/** Live statistics of a run, which the drivers write and another thread prints. */
public final class Progress {
  /** A line names the boards of its slowest edit only if that was slower than this one. */
  private static final SlowEdit NOT_SLOW = new SlowEdit(MILLISECONDS.toNanos(100), List.of());

  private final AtomicReference<SlowEdit> slowest = new AtomicReference<>(NOT_SLOW);
  private final List<Source> sources = new ArrayList<>();
  private final LongAdder unconfirmed = new LongAdder();
  private final LongAdder givenUp = new LongAdder();
  private volatile boolean wrong;
  private long applied;

  private record SlowEdit(long waitNanos, List<OperationMix.Part> parts) {
    SlowEdit slower(SlowEdit other) {
      return other.waitNanos > waitNanos ? other : this;
    }

    String text() {
      return parts.isEmpty()
          ? ""
          : parts.stream()
              .map(part -> part.board().id())
              .collect(joining(" and ", "; the slowest was on ", ""));
    }
  }

  /** The handle through which one driver reports. */
  final class Source {
    private final SingleWriterRecorder waitsMicros = new SingleWriterRecorder(2);

    void onDue() {
      unconfirmed.increment();
    }

    void onConfirmed(long waitNanos, List<OperationMix.Part> parts) {
      unconfirmed.decrement();
      if (waitNanos > requireNonNull(slowest.get()).waitNanos()) {
        slowest.accumulateAndGet(new SlowEdit(waitNanos, parts), SlowEdit::slower);
      }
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
        "%,9d applied   p50 %7.1f   p99 %7.1f   longest %7.1f ms   %,d waiting%s%s",
        applied,
        waits.getValueAtPercentile(50) / 1e3,
        waits.getValueAtPercentile(99) / 1e3,
        waits.getMaxValue() / 1e3,
        unconfirmed.sum() - givenUp.sum(),
        givenUp.sum() == 0 ? "" : ", " + givenUp.sum() + " given up",
        slowest.getAndSet(NOT_SLOW).text());
  }
}
