package tessera.directory;

import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import tessera.app.StateHash;

/**
 * The JSON of a table's entries, in name order, and the sum of their hashes. An entry is serialised
 * once, when it is written. The map is persistent, so a snapshot of the table costs nothing.
 */
final class SerializedTable {
  private TreePMap<String, byte[]> entries = TreePMap.empty();
  private int bytes;
  private StateHash hash = StateHash.ZERO;

  /** Sets the entry with this name, or removes it if it is null. */
  void put(String name, @Nullable Object entry) {
    byte[] old = entries.get(name);
    if (old != null) {
      bytes -= old.length;
      hash = hash.minus(DirectoryJson.hashOfText(old));
    }
    if (entry == null) {
      entries = entries.minus(name);
    } else {
      byte[] json = DirectoryJson.write(entry);
      entries = entries.plus(name, json);
      bytes += json.length;
      hash = hash.plus(DirectoryJson.hashOfText(json));
    }
  }

  /** Returns the entries as they are now. Later changes do not affect the result. */
  Collection<byte[]> snapshot() {
    return entries.values();
  }

  int bytes() {
    return bytes;
  }

  StateHash hash() {
    return hash;
  }
}
