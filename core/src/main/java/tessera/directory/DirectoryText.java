package tessera.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import tessera.base.ByteSource;

/**
 * The JSON object that describes a directory at one moment, to be read once from start to end.
 * Making it takes no longer for more boards, and later changes do not affect it, so its reader may
 * take many turns.
 */
public final class DirectoryText implements ByteSource {
  /** Fragments of text, with a comma between any two. */
  private final ArrayDeque<Iterator<byte[]>> runs = new ArrayDeque<>();

  private ByteBuffer fragment = ByteBuffer.allocate(0);
  private boolean isCommaDue;
  private int remaining;

  DirectoryText() {}

  DirectoryText member(String name, Object value) {
    return name(name).append(DirectoryJson.write(value));
  }

  DirectoryText table(String name, SerializedTable table) {
    name(name).append("[");
    Collection<byte[]> entries = table.snapshot();
    if (!entries.isEmpty()) {
      runs.add(entries.iterator());
      remaining += table.bytes() + entries.size() - 1;
    }
    return append("]");
  }

  DirectoryText end() {
    return append("}");
  }

  @Override
  public int remaining() {
    return remaining;
  }

  @Override
  public void read(byte[] target, int offset, int length) {
    int end = offset + length;
    for (int at = offset; at < end; ) {
      if (fragment.hasRemaining()) {
        int taken = Math.min(fragment.remaining(), end - at);
        fragment.get(target, at, taken);
        at += taken;
      } else if (isCommaDue) {
        target[at++] = ',';
        isCommaDue = false;
      } else {
        takeFragment();
      }
    }
    remaining -= length;
  }

  private void takeFragment() {
    Iterator<byte[]> run = runs.element();
    fragment = ByteBuffer.wrap(run.next());
    isCommaDue = run.hasNext();
    if (!isCommaDue) {
      runs.remove();
    }
  }

  private DirectoryText name(String name) {
    return append((runs.isEmpty() ? "{\"" : ",\"") + name + "\":");
  }

  private DirectoryText append(String text) {
    return append(text.getBytes(UTF_8));
  }

  private DirectoryText append(byte[] text) {
    runs.add(List.of(text).iterator());
    remaining += text.length;
    return this;
  }
}
