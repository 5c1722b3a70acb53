package tessera.io;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jctools.queues.SpscArrayQueue;
import org.jspecify.annotations.Nullable;
import tessera.link.LaneTag;
import tessera.runtime.Network;

/**
 * Sends the datagrams of each turn, in order. The event loop sends a few datagrams itself, which
 * has the lowest latency. A separate thread sends them if there are many, or if the kernel's buffer
 * is full.
 */
final class DatagramSender {
  /** When this many datagrams are queued, further ones are dropped and counted. */
  private static final int MAX_WAITING = 8192;

  /** Waking a thread costs about as much as sending this many datagrams. */
  private static final int HAND_OFF_THRESHOLD = 3;

  private static final long RETRY_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  /** A reusable buffer that the kernel reads directly. There are at most {@link #MAX_WAITING}. */
  static final class OutgoingDatagram {
    final ByteBuffer bytes = ByteBuffer.allocateDirect(Network.MAX_DATAGRAM_BYTES);
    @Nullable InetSocketAddress to;

    /** A train stays with one lane, because the kernel picks the socket by its first datagram. */
    boolean mayPull(OutgoingDatagram next) {
      return bytes.limit() == Network.TRAIN_DATAGRAM_BYTES
          && next.bytes.limit() <= bytes.limit()
          && Objects.equals(to, next.to)
          && bytes.get(LaneTag.RECIPIENT_OFFSET) == next.bytes.get(LaneTag.RECIPIENT_OFFSET);
    }
  }

  private final DatagramChannel channel;
  private final Queue<OutgoingDatagram> waiting = new SpscArrayQueue<>(MAX_WAITING);
  private final LongAdder unsent = new LongAdder();
  private final boolean hasSpareCore = Runtime.getRuntime().availableProcessors() > 2;
  private final Thread helper = new Thread(this::help, "udp-sender");

  /** The thread that is sending holds this lock. The event loop never waits for it. */
  private final Lock sending = new ReentrantLock();

  /** Takes the buffers of sent datagrams back to the event loop. */
  private final Queue<OutgoingDatagram> sent = new SpscArrayQueue<>(MAX_WAITING);

  /** The event loop uses this as a stack, so that it keeps to a few buffers even after a burst. */
  private final ArrayDeque<OutgoingDatagram> free = new ArrayDeque<>();

  /** The datagrams that have left the queue and are to be sent together. The lock guards it. */
  private final ArrayDeque<OutgoingDatagram> train = new ArrayDeque<>();

  private int buffers;
  private volatile boolean closed;
  private volatile @Nullable LinuxSocket linux;

  DatagramSender(DatagramChannel channel) {
    this.channel = channel;
    helper.setDaemon(true);
    helper.start();
  }

  void sendThrough(LinuxSocket linux) {
    this.linux = linux;
  }

  long unsent() {
    return unsent.sum();
  }

  /** Queues a copy of the buffer's first bytes. */
  void add(@Nullable InetSocketAddress to, byte[] buffer, int length) {
    OutgoingDatagram outgoing = to == null ? null : acquire();
    if (outgoing == null) {
      unsent.increment();
      return;
    }
    outgoing.to = to;
    outgoing.bytes.clear().put(buffer, 0, length).flip();
    waiting.add(outgoing);
  }

  private @Nullable OutgoingDatagram acquire() {
    for (OutgoingDatagram done = sent.poll(); done != null; done = sent.poll()) {
      free.push(done);
    }
    if (free.isEmpty() && buffers < MAX_WAITING) {
      buffers++;
      return new OutgoingDatagram();
    }
    return free.poll();
  }

  void flush(boolean mayHandOff) {
    int count = waiting.size();
    boolean handsOff = mayHandOff && hasSpareCore && count >= HAND_OFF_THRESHOLD;
    if (count > 0 && (handsOff || !trySendAll())) {

      LockSupport.unpark(helper);
    }
  }

  /** Waits for a send that is under way, since the socket's descriptor may soon be another's. */
  void close() {
    sending.lock();
    try {
      linux = null;
      closed = true;
    } finally {
      sending.unlock();
    }
    LockSupport.unpark(helper);
  }

  private void help() {
    while (!closed) {
      LockSupport.park();
      while (!closed && !trySendAll()) {
        LockSupport.parkNanos(RETRY_NANOS);
      }
    }
  }

  /** Returns false if the other thread is sending, or if the kernel's buffer is full. */
  private boolean trySendAll() {
    if (!sending.tryLock()) {
      return false;
    }
    try {
      LinuxSocket first = linux;
      while (!train.isEmpty() || takeTrain(first)) {
        boolean isSent = train.size() > 1 && first != null && first.trySend(train);
        while (!train.isEmpty()) {
          if (!isSent && !trySend(train.element(), first)) {
            return false;
          }
          sent.add(train.remove());
        }
      }
      return true;
    } finally {
      sending.unlock();
    }
  }

  private boolean takeTrain(@Nullable LinuxSocket socket) {
    int most = socket != null && socket.hasTrains() ? LinuxSocket.MAX_TRAIN_DATAGRAMS : 1;
    OutgoingDatagram next;
    while (train.size() < most
        && (next = waiting.peek()) != null
        && (train.isEmpty() || train.getLast().mayPull(next))) {
      train.add(waiting.remove());
    }
    return !train.isEmpty();
  }

  private boolean trySend(OutgoingDatagram outgoing, @Nullable LinuxSocket first) {
    try {
      return (first != null && first.trySend(List.of(outgoing)))
          || channel.send(outgoing.bytes, outgoing.to) > 0;
    } catch (IOException | UnsupportedAddressTypeException noRoute) {
      unsent.increment();
      return true;
    }
  }
}
