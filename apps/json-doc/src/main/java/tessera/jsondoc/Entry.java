package tessera.jsondoc;

import org.jspecify.annotations.Nullable;
import tessera.app.StateHash;

/**
 * An object's member, or an array's element if it has no name.
 *
 * @param term a member's hash, or an element's value's
 */
record Entry(@Nullable String name, Value value, long size, StateHash term) {
  static Entry member(String name, Value value) {
    long size = Scalar.quote(name).length + value.size();
    return new Entry(name, value, size, Hashes.ofMember(name, value.hash()));
  }

  /** Returns the entry with another value. */
  Entry with(Value next) {
    return name == null
        ? element(next)
        : new Entry(
            name, next, size - value.size() + next.size(), Hashes.ofMember(name, next.hash()));
  }

  static Entry element(Value value) {
    return new Entry(null, value, value.size(), value.hash());
  }
}
