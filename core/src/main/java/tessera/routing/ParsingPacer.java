package tessera.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.ServerHeap;
import tessera.runtime.Clock;

/**
 * Keeps requests that take long to parse from holding up their lane. Such a request is followed by
 * a rest, in which heartbeats and small requests have the lane to themselves. Large requests wait
 * meanwhile. Their subjects take turns, and each subject's requests start in the order of arrival.
 */
public final class ParsingPacer {
  /** No app is taken to need long for this little. */
  public static final int SMALL_BYTES = 4 << 10;

  private static final long SLICE_NANOS = MILLISECONDS.toNanos(20);

  /** A slice also looks long if the process was paused in the middle of it. */
  private static final long MAX_REST_NANOS = MILLISECONDS.toNanos(500);

  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(4);
  private static final long MAX_WAITING_BYTES = 16 << 20;

  /** The estimated memory of a waiting request, besides what is to be parsed. */
  private static final int REQUEST_BYTES = 512;

  private static final Answer REFUSAL =
      new Answer.Refused(
          Answer.Refused.Reason.OVERLOADED, "too many large requests; send fewer", 1_000);

  private record Waiting(long bytes, long sinceNanos, Runnable start, Consumer<Answer> refused) {}

  private final long maxWaitingBytes;
  private final Clock clock;
  private final Clock.Timer timer;

  /** The subjects that have waiting requests, in the order of service. */
  private final Map<String, Queue<Waiting>> waiting = new LinkedHashMap<>();

  private long waitingBytes;
  private long sliceTurnNanos = -1;
  private long sliceNanos;
  private long restsUntilNanos = Long.MIN_VALUE;

  public ParsingPacer(ServerHeap heap, Clock clock) {
    this.maxWaitingBytes = heap.scaledToLane(MAX_WAITING_BYTES);
    this.clock = clock;
    this.timer = clock.timer(this::startWaiting);
  }

  /** Returns whether a request must go through {@link #submit}. Others may start at once. */
  public boolean paces(String subject, long bytes) {
    return bytes > SMALL_BYTES || (!waiting.isEmpty() && waiting.containsKey(subject));
  }

  /** Calls exactly one of the two, now or within a few seconds. */
  public void submit(String subject, long bytes, Runnable start, Consumer<Answer> refused) {
    long charged = bytes + REQUEST_BYTES;
    // Half of the room is kept for the subjects that have nothing waiting.
    if (waitingBytes > 0
        && waitingBytes + charged > maxWaitingBytes / (waiting.containsKey(subject) ? 2 : 1)) {
      refused.accept(REFUSAL);
    } else if (waiting.isEmpty() && clock.nanos() >= restsUntilNanos) {
      run(start);
    } else {
      waitingBytes += charged;
      waiting
          .computeIfAbsent(subject, unused -> new ArrayDeque<>())
          .add(new Waiting(charged, clock.nanos(), start, refused));
      timer.setWithin(restLeftNanos());
    }
  }

  private void startWaiting() {
    while (!waiting.isEmpty() && clock.nanos() >= restsUntilNanos) {
      var first = waiting.entrySet().iterator().next();
      String subject = first.getKey();
      Queue<Waiting> queue = first.getValue();
      Waiting next = queue.remove();
      waitingBytes -= next.bytes;
      waiting.remove(subject);
      if (!queue.isEmpty()) {
        waiting.put(subject, queue);
      }
      if (clock.nanos() - next.sinceNanos > MAX_WAIT_NANOS) {
        next.refused.accept(REFUSAL);
      } else {
        run(next.start);
      }
    }
    if (!waiting.isEmpty()) {
      timer.setAfter(restLeftNanos());
    }
  }

  private void run(Runnable start) {
    if (sliceTurnNanos != clock.nanos()) {
      sliceTurnNanos = clock.nanos();
      sliceNanos = 0;
    }
    long beganNanos = clock.stopwatchNanos();
    start.run();
    sliceNanos += clock.stopwatchNanos() - beganNanos;
    if (sliceNanos > SLICE_NANOS) {
      restsUntilNanos = sliceTurnNanos + sliceNanos + Math.min(2 * sliceNanos, MAX_REST_NANOS);
    }
  }

  private long restLeftNanos() {
    return Math.max(restsUntilNanos, clock.nanos()) - clock.nanos();
  }
}
