package tessera.group.membership;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import tessera.runtime.Disk;

/** A disk in memory, whose operations finish only when the test says so. */
final class ManualDisk implements Disk {
  private final Map<Long, byte[]> segments = new TreeMap<>();
  private final Queue<Runnable> completions = new ArrayDeque<>();

  /** Finishes the oldest operation, and returns false if there is none. */
  boolean finishNext() {
    if (completions.isEmpty()) {
      return false;
    }
    completions.remove().run();
    return true;
  }

  @Override
  public List<Long> segments() {
    return List.copyOf(segments.keySet());
  }

  @Override
  public int sizeOf(long segment) {
    return bytesOf(segment).length;
  }

  @Override
  public byte[] readNow(long segment, int offset, int length) {
    return Arrays.copyOfRange(bytesOf(segment), offset, offset + length);
  }

  @Override
  public void create(long segment, int bytes, Consumer<Boolean> done) {
    segments.put(segment, new byte[bytes]);
    completions.add(() -> done.accept(true));
  }

  @Override
  public void write(long segment, int offset, byte[] bytes, Runnable synced) {
    System.arraycopy(bytes, 0, bytesOf(segment), offset, bytes.length);
    completions.add(synced);
  }

  @Override
  public void read(long segment, int offset, int length, Consumer<byte[]> done) {
    byte[] bytes = readNow(segment, offset, length);
    completions.add(() -> done.accept(bytes));
  }

  @Override
  public void delete(long segment, Runnable done) {
    segments.remove(segment);
    completions.add(done);
  }

  private byte[] bytesOf(long segment) {
    return requireNonNull(segments.get(segment));
  }
}
