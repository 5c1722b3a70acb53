package tessera.server.runtime;

import java.util.Queue;
import java.util.function.Consumer;
import org.jctools.queues.MpscArrayQueue;
import org.jspecify.annotations.Nullable;
import tessera.api.Service;

/**
 * The calls of edits that wait, in order of arrival but for one thing. While it is long, a subject
 * that brings nearly all of it waits <em>aside</em>, and is passed by the others. That refuses
 * nobody, so it can begin at once, a second before a flood can be told from a burst.
 */
final class FairEditQueue {
  static final int MAX_CALLS_EACH = 1 << 15;

  private static final int LONG = 256;

  /** Those aside get one call in so many, if the others want all of them. */
  private static final int ASIDE_EVERY = 4;

  private final Queue<Consumer<Service>> ahead = new MpscArrayQueue<>(MAX_CALLS_EACH);
  private final Queue<Consumer<Service>> aside = new MpscArrayQueue<>(MAX_CALLS_EACH);

  /** Of what came while it was long, so that a short one costs no counting. */
  private final SubjectQuotas shares = new SubjectQuotas();

  private volatile boolean isLong;
  private int polls;

  /** From any thread. */
  boolean offer(String subject, Consumer<Service> call) {
    if (!isLong) {
      return ahead.offer(call);
    }
    return shares.offer(subject, 1, call, shares.holdsNearlyAll(subject) ? aside : ahead);
  }

  /** From any thread, for a caller that keeps subjects to their shares by itself. */
  boolean offerAhead(String subject, int weight, Consumer<Service> call, SubjectQuotas counted) {
    return counted.offer(subject, weight, call, ahead);
  }

  /** Once nothing more is put aside, what is there is the oldest, and should go first. */
  @Nullable Consumer<Service> poll(boolean asideFirst) {
    if (aside.isEmpty()) {
      return ahead.poll();
    }
    return asideFirst || ++polls % ASIDE_EVERY == 0 || ahead.isEmpty()
        ? aside.poll()
        : ahead.poll();
  }

  int size() {
    return ahead.size() + aside.size();
  }

  /** Returns its size. */
  int onTurn() {
    int size = size();
    if (isLong != (size >= LONG)) {
      isLong = size >= LONG;
    }
    return size;
  }
}
