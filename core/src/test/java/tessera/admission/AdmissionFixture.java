package tessera.admission;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.base.Metrics;
import tessera.runtime.Clock;

/**
 * An {@link AdmissionQueue} in front of replicas that confirm edits in the order of admission. Each
 * millisecond is one turn, and rates are in edits a millisecond. A board whose name begins with
 * "sick" never answers.
 */
final class AdmissionFixture {
  private static final Reply CONFIRMED = new Reply(new Answer.Confirmed(Map.of()), null);

  final Clock clock = new Clock();
  final Metrics metrics = new Metrics();
  final AdmissionQueue queue =
      new AdmissionQueue(AdmissionSettings.DEFAULT, this::start, clock, metrics);
  final List<Request.Edit> started = new ArrayList<>();
  int capacity;

  private final List<Subject> subjects = new ArrayList<>();
  private final IdentityHashMap<Request.Edit, Runnable> onStart = new IdentityHashMap<>();
  private final Queue<Consumer<Reply>> withReplicas = new ArrayDeque<>();

  AdmissionFixture(int capacity) {
    this.capacity = capacity;
  }

  /** One token's subject, what it sends, and what became of that. */
  final class Subject {
    private final String name;
    private final String[] boards;
    private int sent;
    int perMilli;
    int bytes = 200;
    long timeoutMillis = 5_000;
    int confirmed;
    int refused;
    int retryAfterMillis;
    long longestQueuedMillis;
    long slowestMillis;
    long slowestRefusalMillis;

    private Subject(String name, String[] boards) {
      this.name = name;
      this.boards = boards;
    }

    void send(int edits) {
      byte[] ops = new byte[bytes];
      long sentNanos = clock.nanos();
      for (int i = 0; i < edits; i++) {
        var part = new Request.Part(boards[sent++ % boards.length], ops);
        var edit = new Request.Edit(name, "c", sent, 0, 0, List.of(part));
        onStart.put(edit, () -> onStarted(sentNanos));
        queue.submit(
            edit,
            sentNanos + MILLISECONDS.toNanos(timeoutMillis),
            reply -> {
              onStart.remove(edit);
              onAnswer(reply.answer(), NANOSECONDS.toMillis(clock.nanos() - sentNanos));
            });
      }
    }

    private void onStarted(long sentNanos) {
      longestQueuedMillis =
          Math.max(longestQueuedMillis, NANOSECONDS.toMillis(clock.nanos() - sentNanos));
    }

    private void onAnswer(Answer answer, long tookMillis) {
      if (answer instanceof Answer.Refused refusal) {
        refused++;
        retryAfterMillis = refusal.retryAfterMillis();
        slowestRefusalMillis = Math.max(slowestRefusalMillis, tookMillis);
      } else {
        confirmed++;
        slowestMillis = Math.max(slowestMillis, tookMillis);
      }
    }
  }

  static String[] boards(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toArray(String[]::new);
  }

  Subject subject(String name, String... boards) {
    var subject = new Subject(name, boards);
    subjects.add(subject);
    return subject;
  }

  void resetCounts() {
    for (Subject subject : subjects) {
      subject.confirmed = 0;
      subject.refused = 0;
      subject.longestQueuedMillis = 0;
      subject.slowestMillis = 0;
      subject.slowestRefusalMillis = 0;
    }
  }

  void pass(int millis) {
    for (int i = 0; i < millis; i++) {
      skip(1);
      for (int j = 0; j < capacity && !withReplicas.isEmpty(); j++) {
        withReplicas.remove().accept(CONFIRMED);
      }
      subjects.forEach(subject -> subject.send(subject.perMilli));
      clock.runDueTimers();
    }
  }

  /** The edits that are open now will never be answered. */
  void abandonOpenEdits() {
    withReplicas.clear();
  }

  void passUntilOverloaded() {
    for (int millis = 0; metrics.value("overloaded") == 0; millis++) {
      assertThat(millis).isLessThan(10_000);
      pass(1);
    }
  }

  /** Lets time pass without a turn. */
  void skip(int millis) {
    clock.advance(clock.nanos() + MILLISECONDS.toNanos(millis), 0);
  }

  private void start(Request.Edit edit, long deadlineNanos, Consumer<Reply> reply) {
    started.add(edit);
    requireNonNull(onStart.get(edit)).run();
    if (!edit.parts().get(0).board().startsWith("sick")) {
      withReplicas.add(reply);
    }
  }
}
