package tessera.board;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import tessera.archive.ArchiveFolder;

/** An archive's folder without faults, whose work waits in a queue that the test runs. */
final class MemoryFolder implements ArchiveFolder {
  private final TreeMap<String, byte[]> files = new TreeMap<>();
  private final Queue<Runnable> later;
  long freeBytes = 1L << 40;

  MemoryFolder(Queue<Runnable> later) {
    this.later = later;
  }

  @Override
  public void run(Runnable work, Runnable done) {
    later.add(
        () -> {
          work.run();
          done.run();
        });
  }

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public long sizeOf(String name) {
    return files.getOrDefault(name, new byte[0]).length;
  }

  @Override
  public byte[] read(String name, long offset, int length) {
    return Arrays.copyOfRange(
        files.getOrDefault(name, new byte[0]), (int) offset, (int) offset + length);
  }

  @Override
  public NewFile create(String name) {
    var content = new ByteArrayOutputStream();
    return new NewFile() {
      @Override
      public void append(byte[] bytes, int length) throws NoRoomException {
        if (length > freeBytes) {
          throw new NoRoomException("No space left on device");
        }
        content.write(bytes, 0, length);
      }

      @Override
      public void commit() {
        files.put(name, content.toByteArray());
      }

      @Override
      public void abandon() {}
    };
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  @Override
  public Space space() {
    return new Space(1L << 40, freeBytes, 1L << 41);
  }
}
