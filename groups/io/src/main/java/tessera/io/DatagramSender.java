package tessera.io;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jctools.queues.SpscArrayQueue;
import org.jspecify.annotations.Nullable;
import tessera.runtime.Network;

/**
 * Sends the datagrams of each turn, in order. The event loop sends a few datagrams itself, which
 * has the lowest latency. A separate thread sends them if there are many, or if the kernel's buffer
 * is full.
 */
final class DatagramSender {
  /** When this many datagrams of a size are queued, further ones are dropped and counted. */
  private static final int MAX_ORDINARY = 8192;

  private static final int MAX_JUMBO = 2048;
  private static final int MAX_WAITING = MAX_ORDINARY + MAX_JUMBO;

  /** Waking a thread costs about as much as sending this many datagrams. */
  private static final int HAND_OFF_THRESHOLD = 3;

  private static final long RETRY_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  /** A reusable buffer that the kernel reads directly. */
  private static final class OutgoingDatagram {
    final Pool pool;
    final ByteBuffer bytes;
    @Nullable InetSocketAddress to;

    OutgoingDatagram(Pool pool) {
      this.pool = pool;
      this.bytes = ByteBuffer.allocateDirect(pool.datagramBytes);
    }
  }

  /** The buffers of one size. It is a stack, so that few of them are in use even after a burst. */
  private static final class Pool {
    final int datagramBytes;
    final ArrayDeque<OutgoingDatagram> free = new ArrayDeque<>();
    int unmade;

    Pool(int datagramBytes, int buffers) {
      this.datagramBytes = datagramBytes;
      this.unmade = buffers;
    }

    @Nullable OutgoingDatagram take() {
      if (free.isEmpty() && unmade > 0) {
        unmade--;
        return new OutgoingDatagram(this);
      }
      return free.poll();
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

  private final Pool ordinary = new Pool(Network.MAX_DATAGRAM_BYTES, MAX_ORDINARY);
  private final Pool jumbo = new Pool(Network.JUMBO_DATAGRAM_BYTES, MAX_JUMBO);
  private volatile boolean closed;
  private volatile @Nullable SocketErrors errors;

  DatagramSender(DatagramChannel channel) {
    this.channel = channel;
    helper.setDaemon(true);
    helper.start();
  }

  void sendThrough(SocketErrors errors) {
    this.errors = errors;
  }

  long unsent() {
    return unsent.sum();
  }

  /** Queues a copy of the buffer's first bytes. */
  void add(@Nullable InetSocketAddress to, byte[] buffer, int length) {
    OutgoingDatagram outgoing = to == null ? null : acquire(length);
    if (outgoing == null) {
      unsent.increment();
      return;
    }
    outgoing.to = to;
    outgoing.bytes.clear().put(buffer, 0, length).flip();
    waiting.add(outgoing);
  }

  private @Nullable OutgoingDatagram acquire(int length) {
    for (OutgoingDatagram done = sent.poll(); done != null; done = sent.poll()) {
      done.pool.free.push(done);
    }
    return (length <= ordinary.datagramBytes ? ordinary : jumbo).take();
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
      errors = null;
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
      for (OutgoingDatagram next = waiting.peek(); next != null; next = waiting.peek()) {
        if (!trySend(next)) {
          return false;
        }
        sent.add(waiting.remove());
      }
      return true;
    } finally {
      sending.unlock();
    }
  }

  private boolean trySend(OutgoingDatagram outgoing) {
    SocketErrors first = errors;
    try {
      return (first != null && first.trySend(outgoing.bytes, requireNonNull(outgoing.to)))
          || channel.send(outgoing.bytes, outgoing.to) > 0;
    } catch (IOException | UnsupportedAddressTypeException noRoute) {
      unsent.increment();
      return true;
    }
  }
}
