package tessera.sim.world;

import static tessera.base.Invariants.invariant;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import tessera.runtime.Disk;
import tessera.runtime.Front;

/** One lane's part of a front log, whose additions count as writes of its {@link ObservedDisk}. */
final class ObservedFront implements Front {
  /** Reports that a write begins, and returns what reports its end. */
  interface Reporter {
    Runnable onWriting(byte[] bytes);
  }

  private record Added(long serial, Runnable onSynced) {}

  private final Front front;
  private final Disk files;
  private final Reporter reporter;
  private final Runnable onOpen;
  private final ArrayDeque<Added> unsynced = new ArrayDeque<>();
  private boolean isOpen;

  ObservedFront(Front front, UnaryOperator<Disk> observe, Reporter reporter, Runnable onOpen) {
    this.front = front;
    this.files = observe.apply(front.files());
    this.reporter = reporter;
    this.onOpen = onOpen;
  }

  boolean isIdle() {
    return unsynced.isEmpty();
  }

  @Override
  public Disk files() {
    return files;
  }

  @Override
  public void onSynced(Listener listener) {
    front.onSynced(
        (serial, isCounted) -> {
          while (!unsynced.isEmpty() && unsynced.element().serial() <= serial) {
            unsynced.remove().onSynced().run();
          }
          listener.onSynced(serial, isCounted);
        });
  }

  @Override
  public long hold() {
    long serial = front.hold();
    if (serial != NO_WRITE && !isOpen) {
      isOpen = true;
      onOpen.run();
    }
    return serial;
  }

  @Override
  public void releaseBefore(long serial) {
    front.releaseBefore(serial);
  }

  @Override
  public void releaseAll() {
    front.releaseAll();
  }

  @Override
  public long add(int length, int changes, Consumer<ByteBuffer> source) {
    byte[] added = new byte[length];
    long serial =
        front.add(
            length,
            changes,
            out -> {
              int from = out.position();
              source.accept(out);
              invariant(out.position() == from + length, "a log adds what it has announced");
              out.get(from, added);
            });
    if (serial != NO_WRITE) {
      unsynced.add(new Added(serial, reporter.onWriting(added)));
    }
    return serial;
  }
}
