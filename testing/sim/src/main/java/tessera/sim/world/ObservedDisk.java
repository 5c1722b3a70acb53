package tessera.sim.world;

import static tessera.base.Invariants.invariant;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import tessera.base.ServerId;
import tessera.runtime.BootMark;
import tessera.runtime.Disk;
import tessera.runtime.Front;
import tessera.runtime.LogImages;
import tessera.runtime.UnwritableDisk;

/**
 * Wraps a disk for one server process. Writes are reported to the observers, and completion
 * callbacks run in a turn of that process.
 */
final class ObservedDisk implements Disk {
  private final World world;
  private final ServerId server;
  private final Disk disk;
  private final Consumer<Runnable> inbox;
  private final ObservedFront front;
  private int changesUnderWay;
  private boolean isRecovering = true;
  private boolean isReplaced;

  ObservedDisk(
      World world, ServerId server, Disk disk, Consumer<Runnable> inbox, Runnable onFrontOpen) {
    this.world = world;
    this.server = server;
    this.disk = disk;
    this.inbox = inbox;
    this.front = new ObservedFront(disk.front(), FrontFiles::new, this::onWriting, onFrontOpen);
  }

  /**
   * Marks the end of recovery. Anything read later was already reported when it was synced or
   * recovered.
   */
  void onRecovered() {
    isRecovering = false;
  }

  void onReplaced() {
    isReplaced = true;
  }

  boolean isIdle() {
    return changesUnderWay == 0 && front.isIdle();
  }

  @Override
  public int sectorBytes() {
    return disk.sectorBytes();
  }

  @Override
  public int writeUnitBytes() {
    return disk.writeUnitBytes();
  }

  @Override
  public List<Long> segments() {
    return disk.segments();
  }

  @Override
  public int sizeOf(long segment) {
    return disk.sizeOf(segment);
  }

  @Override
  public byte[] readNow(long segment, int offset, int length) {
    return onRead(disk.readNow(segment, offset, length));
  }

  private byte[] onRead(byte[] bytes) {
    if (isRecovering) {
      world.tell(observer -> observer.onSynced(server, bytes));
    }
    return bytes;
  }

  @Override
  public List<Integer> unreadableSectors(long segment) {
    return disk.unreadableSectors(segment);
  }

  @Override
  public void create(long segment, int bytes, Consumer<Boolean> done) {
    create(segment, bytes, new byte[0], done);
  }

  @Override
  public void create(long segment, int bytes, byte[] trailer, Consumer<Boolean> done) {
    changesUnderWay++;
    disk.create(segment, bytes, trailer, made -> finish(() -> done.accept(made)));
  }

  @Override
  public void write(long segment, int offset, byte[] bytes, Runnable synced) {
    disk.write(segment, offset, bytes, observe(bytes, synced));
  }

  /** Reports that a write begins, and returns the callback for its end. */
  private Runnable observe(byte[] bytes, Runnable synced) {
    changesUnderWay++;
    Runnable report = onWriting(bytes);
    return () -> {
      report.run();
      finish(synced);
    };
  }

  private Runnable onWriting(byte[] bytes) {
    world.tell(observer -> observer.onWriting(server, bytes));
    return () -> {
      if (isReplaced) {
        world.tell(observer -> observer.onSyncedByReplaced(server, bytes));
      } else {
        world.tell(observer -> observer.onSynced(server, bytes));
      }
    };
  }

  /** A real disk may read the buffer at any time until the sync, whereas this one has a copy. */
  @Override
  public void writeFrom(
      long segment, int offset, byte[] buffer, int length, Mark mark, Runnable synced) {
    byte[] bytes = Arrays.copyOf(buffer, length);
    Runnable checked =
        () -> {
          invariant(
              Arrays.equals(bytes, 0, length, buffer, 0, length),
              "a buffer does not change while it is being written");
          synced.run();
        };
    disk.writeFrom(segment, offset, bytes, length, mark, observe(bytes, checked));
  }

  @Override
  public void writeInCopy(
      long segment, int offset, byte[] buffer, int length, Mark mark, Runnable synced) {
    byte[] bytes = Arrays.copyOf(buffer, length);
    disk.writeInCopy(segment, offset, bytes, length, mark, observe(bytes, synced));
  }

  @Override
  public byte[] readMarkCopy(int slot) {
    return disk.readMarkCopy(slot);
  }

  @Override
  public void read(long segment, int offset, int length, Consumer<byte[]> done) {
    disk.read(segment, offset, length, bytes -> inbox.accept(() -> done.accept(bytes)));
  }

  @Override
  public void onLoss(LongConsumer listener) {
    disk.onLoss(segment -> inbox.accept(() -> listener.accept(segment)));
  }

  @Override
  public Front front() {
    return front;
  }

  /** Reports what recovery reads of the front log. */
  private final class FrontFiles implements UnwritableDisk {
    private final Disk files;

    FrontFiles(Disk files) {
      this.files = files;
    }

    @Override
    public int sectorBytes() {
      return files.sectorBytes();
    }

    @Override
    public List<Long> segments() {
      return files.segments();
    }

    @Override
    public int sizeOf(long segment) {
      return files.sizeOf(segment);
    }

    @Override
    public byte[] readNow(long segment, int offset, int length) {
      return onRead(files.readNow(segment, offset, length));
    }

    @Override
    public List<Integer> unreadableSectors(long segment) {
      return files.unreadableSectors(segment);
    }

    @Override
    public BootMark bootMark() {
      return files.bootMark();
    }
  }

  @Override
  public LogImages images() {
    return disk.images();
  }

  @Override
  public BootMark bootMark() {
    return disk.bootMark();
  }

  @Override
  public void delete(long segment, Runnable done) {
    disk.delete(segment, () -> inbox.accept(done));
  }

  private void finish(Runnable callback) {
    inbox.accept(
        () -> {
          changesUnderWay--;
          callback.run();
        });
  }
}
