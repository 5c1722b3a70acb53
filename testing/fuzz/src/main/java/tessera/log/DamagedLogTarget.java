package tessera.log;

import static tessera.fuzz.Target.check;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import tessera.fuzz.Target;

/**
 * Fuzzes recovery from a real log, after the damage that the input describes. Each ledger must be
 * recovered exactly as it was at some earlier time, and the log must then accept and keep a new
 * change.
 */
public final class DamagedLogTarget implements Target {
  private static final int LEDGERS = 2;
  private static final int DAMAGE_BYTES = 6;
  private static final int MAX_DAMAGES = 6;

  private enum Damage {
    FLIP,
    ZERO,
    MISDIRECT,
    TRUNCATE,
    DELETE
  }

  private final MemoryDisk intact = new MemoryDisk();
  private final List<ByteBuffer> past = new ArrayList<>();

  public DamagedLogTarget() {
    past.add(ByteBuffer.allocate(0));
    for (Consumer<Log> change : changes()) {
      intact.open(change);
      intact.copy().open(log -> past.addAll(contentsOf(log)));
    }
  }

  /** Every kind of frame, and a payload that is split. Each byte says which change wrote it. */
  static List<Consumer<Log>> changes() {
    return List.of(
        log -> ledger(log, 0).putState(filled(1, 4)),
        log -> ledger(log, 0).append(1, filled(2, 8)),
        log -> ledger(log, 1).replace(5, filled(3, 4), List.of(filled(4, 4))),
        log -> ledger(log, 0).append(2, filled(5, 130)),
        log -> ledger(log, 0).checkpoint(1, filled(6, 4), List.of(filled(7, 4))),
        log -> ledger(log, 1).append(6, filled(8, 4)));
  }

  @Override
  public List<byte[]> seeds() {
    return Arrays.stream(Damage.values())
        .map(damage -> new byte[] {(byte) damage.ordinal(), 0, 100, 9, 1, 0})
        .toList();
  }

  @Override
  public boolean feed(byte[] input) {
    MemoryDisk disk = intact.copy();
    var damages = ByteBuffer.wrap(input, 0, Math.min(input.length, MAX_DAMAGES * DAMAGE_BYTES));
    while (damages.remaining() >= DAMAGE_BYTES) {
      Damage damage = Damage.values()[Byte.toUnsignedInt(damages.get()) % Damage.values().length];
      applyDamage(
          disk, damage, damages.getChar(), Byte.toUnsignedInt(damages.get()), damages.getChar());
    }
    byte[] state = filled(9, 4);
    disk.open(
        log -> {
          check(past.containsAll(contentsOf(log)), "a ledger holds what it once held");
          ledger(log, LEDGERS).putState(state);
        });
    disk.open(log -> check(Arrays.equals(ledger(log, LEDGERS).state(), state), "the log works on"));
    return true;
  }

  private void applyDamage(MemoryDisk disk, Damage damage, int place, int amount, int source) {
    long segment = segmentOf(place);
    byte[] file = disk.files.get(segment);
    int from = place % MemoryDisk.SEGMENT_BYTES;
    if (file == null || from >= file.length) {
      return;
    }
    int length = Math.min(amount, file.length - from);
    switch (damage) {
      case FLIP -> file[from] ^= (byte) amount;
      case ZERO -> Arrays.fill(file, from, from + length, (byte) 0);
      case MISDIRECT -> {
        byte[] stray = intact.readNow(segmentOf(source), source % MemoryDisk.SEGMENT_BYTES, length);
        System.arraycopy(stray, 0, file, from, length);
      }
      case TRUNCATE -> disk.files.put(segment, Arrays.copyOf(file, from));
      case DELETE -> disk.files.remove(segment);
    }
  }

  private long segmentOf(int place) {
    return place / MemoryDisk.SEGMENT_BYTES % intact.files.size();
  }

  /** Each ledger's state, checkpoint and records, end to end. */
  private static List<ByteBuffer> contentsOf(Log log) {
    var contents = new ArrayList<ByteBuffer>();
    for (int number = 0; number < LEDGERS; number++) {
      Ledger ledger = ledger(log, number);
      var bytes = ByteBuffer.allocate(256);
      if (ledger.state() != null) {
        bytes.put(ledger.state());
      }
      ledger.replay(bytes::put, bytes::put);
      contents.add(bytes.flip());
    }
    return contents;
  }

  private static Ledger ledger(Log log, int number) {
    return log.ledger(Log.Namespace.GROUP, number);
  }

  private static byte[] filled(int value, int length) {
    var bytes = new byte[length];
    Arrays.fill(bytes, (byte) value);
    return bytes;
  }
}
