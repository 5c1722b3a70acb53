package tessera.jsondoc;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tessera.app.StateHash;

/**
 * An immutable array, or an object with its members sorted by name. Each update takes one token of
 * a {@link Pointer} and returns a new container, or null if the token names no valid location.
 */
record Container(boolean isArray, EntryTree entries, StateHash hash) implements Value {
  private static final int MAX_INDEX_DIGITS = 9;

  static Container of(boolean isArray, EntryTree entries) {
    return new Container(
        isArray,
        entries,
        Hashes.ofContainer(isArray ? "array" : "object", entries.count, entries.summary(isArray)));
  }

  @Nullable Value get(String token) {
    int index = indexOf(token);
    return index < 0 ? null : entries.get(index).value();
  }

  @Nullable Container add(String token, Value value) {
    if (isArray) {
      int index = token.equals("-") ? entries.count : parseIndex(token, entries.count + 1);
      return index < 0 ? null : of(true, entries.insert(index, Entry.element(value)));
    }
    int index = entries.search(token);
    Entry member = Entry.member(token, value);
    return of(false, index < 0 ? entries.insert(~index, member) : entries.set(index, member));
  }

  @Nullable Container replace(String token, Value value) {
    int index = indexOf(token);
    return index < 0 ? null : of(isArray, entries.set(index, entries.get(index).with(value)));
  }

  @Nullable Container remove(String token) {
    int index = indexOf(token);
    return index < 0 ? null : of(isArray, entries.remove(index));
  }

  List<Value> children() {
    var values = new ArrayList<Value>(entries.count);
    entries.forEach(entry -> values.add(entry.value()));
    return values;
  }

  /** Gives each member with its name, or each element with its index. */
  void forEachChild(BiConsumer<String, Value> action) {
    var index = new int[1];
    entries.forEach(
        entry ->
            action.accept(
                isArray ? Integer.toString(index[0]++) : requireNonNull(entry.name()),
                entry.value()));
  }

  @Override
  public long size() {
    return OVERHEAD_BYTES + entries.size;
  }

  @Override
  public int values() {
    return 1 + entries.values;
  }

  @Override
  public int depth() {
    return 1 + entries.depth;
  }

  @Override
  public void writeTo(ByteArrayOutputStream out) {
    out.write(isArray ? '[' : '{');
    int start = out.size();
    entries.forEach(
        entry -> {
          if (out.size() > start) {
            out.write(',');
          }
          if (entry.name() != null) {
            out.writeBytes(Scalar.quote(entry.name()));
            out.write(':');
          }
          entry.value().writeTo(out);
        });
    out.write(isArray ? ']' : '}');
  }

  private int indexOf(String token) {
    return isArray ? parseIndex(token, entries.count) : entries.search(token);
  }

  /**
   * Parses an array index, or returns -1. Signs and leading zeros are refused so that each element
   * has only one name, which locks rely on.
   */
  static int parseIndex(String token, int bound) {
    boolean isIndex =
        !token.isEmpty()
            && token.length() <= MAX_INDEX_DIGITS
            && (token.length() == 1 || token.charAt(0) != '0')
            && token.chars().allMatch(c -> c >= '0' && c <= '9');
    int index = isIndex ? Integer.parseInt(token) : -1;
    return index < bound ? index : -1;
  }
}
