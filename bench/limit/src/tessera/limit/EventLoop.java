package tessera.limit;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicBoolean;
import tessera.limit.Linux.Call;

/**
 * A server's thread. In each turn it reads its sockets and its mail, and sends all that results.
 */
abstract class EventLoop implements Runnable {
  static final long LONGEST_SLEEP_NANOS = 10_000_000;

  private static final int WAKE_UP_TAG = -1;
  private static final MemorySegment ONE = Arena.global().allocateFrom(JAVA_LONG, 1);

  final Poller poller = new Poller();
  volatile Pacing pacing = Pacing.forRate(0);

  /** The time at which this turn began. */
  long nowNanos;

  private final int wakeUps = Linux.call(Call.EVENTFD2, 0, Linux.O_NONBLOCK, 0, 0);
  private final AtomicBoolean asleep = new AtomicBoolean();
  private volatile boolean hasMail;
  private Bytes arriving = new Bytes(0);
  private Bytes reading = new Bytes(0);

  abstract void onReadable(int descriptor);

  abstract void onMail(byte[] bytes, int at);

  abstract void finishTurn();

  /** Returns how long the loop may sleep if nothing arrives. */
  abstract long idleNanos();

  @Override
  public final void run() {
    poller.add(wakeUps, WAKE_UP_TAG);
    while (true) {
      turn();
    }
  }

  /** Moves another thread's records into this loop's mail. */
  final void post(Bytes records) {
    if (records.length > 0) {
      synchronized (this) {
        arriving.put(records);
        hasMail = true;
      }
      records.clear();
      wake();
    }
  }

  final void wake() {
    if (asleep.get() && asleep.compareAndSet(true, false)) {
      Linux.call(Call.WRITE, wakeUps, ONE.address(), Long.BYTES, 0);
    }
  }

  private void turn() {
    int ready = await();
    nowNanos = System.nanoTime();
    for (int i = 0; i < ready; i++) {
      if (poller.tag(i) != WAKE_UP_TAG) {
        onReadable(poller.tag(i));
      }
    }
    if (hasMail) {
      Bytes mail = takeMail();
      for (int at = 0; at < mail.length; at += Records.length(mail.array, at)) {
        onMail(mail.array, at);
      }
    }
    finishTurn();
  }

  private int await() {
    long turnNanos = pacing.turnNanos();
    if (turnNanos > 0) {
      poller.napUntil(nowNanos + turnNanos);
      return poller.poll(0);
    }
    // The flag is set before looking for work, or work that came in between would wake nobody.
    asleep.set(true);
    int ready = poller.poll(hasMail ? 0 : idleNanos());
    asleep.set(false);
    return ready;
  }

  private synchronized Bytes takeMail() {
    Bytes full = arriving;
    arriving = reading.clear();
    reading = full;
    hasMail = false;
    return full;
  }
}
