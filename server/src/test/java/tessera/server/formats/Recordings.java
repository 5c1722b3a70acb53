package tessera.server.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tessera.base.Address;
import tessera.base.Member;
import tessera.base.Metrics;
import tessera.base.ServerId;
import tessera.link.DatagramLinks;
import tessera.link.Links;
import tessera.log.Ledger;
import tessera.log.Log;
import tessera.log.LogSettings;
import tessera.log.SegmentedLog;
import tessera.runtime.Clock;
import tessera.runtime.Disk;

/** What the log and the links put round other layers' bytes, as they really write it. */
final class Recordings {
  /** The same at every draw, so that one draw more or less changes nothing. */
  private static final RandomGenerator SEVENS = () -> 7;

  private static final int TURNS = 8;

  private final Clock clock = new Clock();
  private final Queue<Runnable> later = new ArrayDeque<>();
  private final ByteArrayOutputStream written = new ByteArrayOutputStream();

  private Recordings() {}

  static List<Sample> samples() {
    return List.of(
        Sample.of("tessera.log.batches", new Recordings().log()),
        Sample.of("tessera.link.datagrams", new Recordings().session()));
  }

  /** One frame of each kind, and the next batch with their manifest. */
  private byte[] log() {
    var log = SegmentedLog.recover(new Tape(), LogSettings.small(), clock, SEVENS, new Metrics());
    Ledger ledger = log.ledger(Log.Namespace.GROUP, 300);
    ledger.putState(bytes("state"));
    ledger.append(1, bytes("record"));
    ledger.checkpoint(1, bytes("checkpoint"), List.of(bytes("after")));
    ledger.replace(9, bytes("snapshot"), List.of());
    log.ledger(Log.Namespace.HISTORY, 2).append(5, bytes("history"));
    takeTurns(log::flush);
    ledger.erase();
    takeTurns(log::flush);
    return written.toByteArray();
  }

  /** A handshake, a message and its acknowledgement. */
  private byte[] session() {
    var ends = new ArrayList<DatagramLinks>();
    for (String name : List.of("a", "b")) {
      var address = new Address(name, 7400);
      int other = 1 - ends.size();
      ends.add(
          new DatagramLinks(
              new Member(new ServerId(name), 1 + other),
              address,
              new byte[32],
              (to, datagram) -> {
                written.writeBytes(datagram);
                later.add(() -> ends.get(other).onDatagram(address, datagram));
              },
              clock,
              SEVENS,
              new Metrics()));
    }
    var messages = new ArrayDeque<>(List.of(bytes("message")));
    var b = new ServerId("b");
    ends.get(0).learn(b, new Address("b", 7400));
    ends.get(0).channel(b, Links.Protocol.GROUP, 300, Links.Source.of(messages::poll)).wake();
    takeTurns(() -> ends.forEach(DatagramLinks::flush));
    return written.toByteArray();
  }

  private void takeTurns(Runnable flush) {
    for (int turn = 0; turn < TURNS; turn++) {
      clock.advance(clock.nanos() + MILLISECONDS.toNanos(1), 0);
      while (!later.isEmpty()) {
        later.remove().run();
      }
      clock.runDueTimers();
      flush.run();
    }
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  /** An empty disk that is only written to. */
  private final class Tape implements Disk {
    @Override
    public List<Long> segments() {
      return List.of();
    }

    @Override
    public void create(long segment, int bytes, Consumer<Boolean> done) {
      later.add(() -> done.accept(true));
    }

    @Override
    public void write(long segment, int offset, byte[] bytes, Runnable synced) {
      written.writeBytes(bytes);
      later.add(synced);
    }

    @Override
    public int sizeOf(long segment) {
      throw new AssertionError();
    }

    @Override
    public byte[] readNow(long segment, int offset, int length) {
      throw new AssertionError();
    }

    @Override
    public void read(long segment, int offset, int length, Consumer<byte[]> done) {
      throw new AssertionError();
    }

    @Override
    public void delete(long segment, Runnable done) {
      throw new AssertionError();
    }
  }
}
