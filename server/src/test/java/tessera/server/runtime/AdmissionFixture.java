package tessera.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tessera.api.Answer;
import tessera.api.Reply;
import tessera.api.Request;
import tessera.api.Service;

/**
 * An {@link AdmissionQueue} between clients and followers, on a clock of its own. Rates are edits a
 * millisecond. A board whose name begins with "sick" never answers.
 */
final class AdmissionFixture {
  private static final long MILLI = MILLISECONDS.toNanos(1);
  private static final Reply CONFIRMED = new Reply(new Answer.Confirmed(Map.of()), null);

  /** The intake only hands it to the calls, and these have no use for it. */
  private static final Service UNUSED =
      (Service)
          Proxy.newProxyInstance(
              Service.class.getClassLoader(), new Class<?>[] {Service.class}, (a, b, c) -> null);

  private long nanos;
  final AdmissionQueue admissionQueue = new AdmissionQueue(() -> nanos);
  int capacity;
  boolean hasStraggler;
  int followersCapacity = Integer.MAX_VALUE;

  private final List<Subject> subjects = new ArrayList<>();
  private final Queue<Consumer<Reply>> withFollowers = new ArrayDeque<>();
  private int withSickBoards;
  private long costNanos;
  private long millis;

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
    int confirmed;
    int refused;
    int shed;
    long longestQueuedMillis;

    private Subject(String name, String[] boards) {
      this.name = name;
      this.boards = boards;
    }

    void send(int edits) {
      byte[] ops = new byte[bytes];
      long sentNanos = nanos;
      for (int i = 0; i < edits; i++) {
        var part = new Request.Part(boards[sent++ % boards.length], ops);
        var edit = new Request.Edit(name, "c", sent, 0, 0, List.of(part));
        if (admissionQueue.turnsAway(edit)
            || !admissionQueue.offer(edit, unused -> submit(edit, sentNanos))) {
          refused++;
        }
      }
    }

    private void submit(Request.Edit edit, long sentNanos) {
      long waitedMillis = NANOSECONDS.toMillis(nanos - sentNanos);
      if (admissionQueue.isStale(waitedMillis)) {
        shed++;
        return;
      }
      longestQueuedMillis = Math.max(longestQueuedMillis, waitedMillis);
      Consumer<Reply> reply = admissionQueue.admit(edit, unused -> confirmed++);
      nanos += costNanos;
      if (edit.parts().get(0).board().startsWith("sick")) {
        withSickBoards++;
      } else {
        withFollowers.add(reply);
      }
    }

    void reset() {
      confirmed = 0;
      refused = 0;
      shed = 0;
      longestQueuedMillis = 0;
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

  void resetAll() {
    subjects.forEach(Subject::reset);
  }

  int unconfirmed() {
    return withFollowers.size() + withSickBoards;
  }

  /** One in which admitting takes no time. */
  int turn(boolean isCrowded) {
    costNanos = 0;
    return admissionQueue.run(UNUSED, isCrowded, false);
  }

  /** A turn may last several milliseconds, and the next begins when it is over. */
  void pass(int forMillis) {
    for (int i = 0; i < forMillis; i++) {
      sendWhatIsDue();
      if (nanos <= millis * MILLI) {
        costNanos = MILLI / capacity;
        admissionQueue.run(UNUSED, false, hasStraggler);
      }
      for (int j = 0; j < followersCapacity && !withFollowers.isEmpty(); j++) {
        withFollowers.remove().accept(CONFIRMED);
      }
    }
  }

  void passUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(millis).isLessThan(10_000);
      pass(1);
    }
  }

  /** Clients go on sending. */
  void pause(int forMillis) {
    for (int i = 0; i < forMillis; i++) {
      sendWhatIsDue();
    }
  }

  private void sendWhatIsDue() {
    nanos = Math.max(nanos, ++millis * MILLI);
    subjects.forEach(subject -> subject.send(subject.perMilli));
  }
}
