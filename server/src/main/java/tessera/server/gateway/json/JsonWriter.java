package tessera.server.gateway.json;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.app.StateHash;
import tessera.base.ServerId;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Writes JSON as UTF-8. Unlike Jackson's generator, it copies a board's state and an edit's
 * operations as the bytes that they already are.
 */
public final class JsonWriter {
  private static final int INITIAL_BYTES = 512;
  private static final int MAX_KEPT_BYTES = 64 << 10;
  private static final int MAX_DIGITS = Long.toString(Long.MAX_VALUE).length();
  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);

  /** Longer strings are rare, and take the way of those that need escapes. */
  private static final int MAX_PLAIN_CHARS = 256;

  /** The name of a field that is written for every edit, encoded beforehand. */
  public static final class Name {
    private final byte[] json;

    public Name(String name) {
      json = ('"' + name + "\":").getBytes(US_ASCII);
    }
  }

  private final BiConsumer<String, Long> numberField = this::field;
  private final char[] chars = new char[MAX_PLAIN_CHARS];
  private byte[] out = new byte[INITIAL_BYTES];
  private @Nullable Consumer<ByteBuffer> pieces;
  private int size;
  private boolean needsComma;

  /**
   * Works like {@link #object}, but passes the text on in pieces, each of which lasts only for that
   * call. A large state is passed as it is, so that the heap need not hold it twice.
   */
  public static void stream(Consumer<JsonWriter> fields, Consumer<ByteBuffer> pieces) {
    var writer = new JsonWriter();
    writer.pieces = pieces;
    fields.accept(writer.begin());
    writer.endObject();
    pieces.accept(ByteBuffer.wrap(writer.out, 0, writer.size));
  }

  /** One object, with the fields that {@code fields} writes. The writer can then be used again. */
  public byte[] object(Consumer<JsonWriter> fields) {
    fields.accept(begin());
    return finish();
  }

  /** Discards whatever was written, and opens an object. */
  public JsonWriter begin() {
    size = 0;
    needsComma = false;
    return beginObject();
  }

  /** Closes the object that {@link #begin} opened, and returns it. */
  public byte[] finish() {
    endObject();
    byte[] object = Arrays.copyOf(out, size);
    if (out.length > MAX_KEPT_BYTES) {
      out = new byte[INITIAL_BYTES];
    }
    return object;
  }

  public JsonWriter beginObject() {
    return open('{');
  }

  public JsonWriter endObject() {
    return close('}');
  }

  public JsonWriter beginArray() {
    return open('[');
  }

  public JsonWriter endArray() {
    return close(']');
  }

  public JsonWriter name(String name) {
    string(name);
    put(':');
    needsComma = false;
    return this;
  }

  public JsonWriter name(Name name) {
    raw(name.json);
    needsComma = false;
    return this;
  }

  /** Encodes a field beforehand, for {@link #raw}. */
  public static byte[] constantField(String name, String value) {
    var json = new JsonWriter().field(name, value);
    return Arrays.copyOf(json.out, json.size);
  }

  public JsonWriter field(String name, String value) {
    return name(name).string(value);
  }

  public JsonWriter field(String name, boolean value) {
    return name(name).literal(Boolean.toString(value));
  }

  public JsonWriter field(String name, long value) {
    return name(name).number(value);
  }

  JsonWriter number(long value) {
    if (value < 0) {
      return literal(Long.toString(value));
    }
    beforeValue();
    makeRoom(MAX_DIGITS);
    int first = size + MAX_DIGITS;
    long rest = value;
    do {
      out[--first] = (byte) ('0' + rest % 10);
      rest /= 10;
    } while (rest > 0);
    int digits = size + MAX_DIGITS - first;
    System.arraycopy(out, first, out, size, digits);
    size += digits;
    return this;
  }

  JsonWriter field(String name, StateHash hash) {
    return name(name).hash(hash);
  }

  /** Writes a hash as {@link StateHash#toString} does. */
  JsonWriter hash(StateHash hash) {
    beforeValue();
    put('"');
    putHex(hash.high());
    putHex(hash.low());
    put('"');
    return this;
  }

  JsonWriter numbers(Map<String, Long> numbers) {
    beginObject();
    numbers.forEach(numberField);
    return endObject();
  }

  JsonWriter field(String name, List<ServerId> servers) {
    name(name).beginArray();
    servers.forEach(server -> string(server.toString()));
    return endArray();
  }

  public JsonWriter rawField(String name, byte[] json) {
    return name(name).raw(json);
  }

  /** Adds a value, or a whole field, that is already JSON. */
  public JsonWriter raw(byte[] json) {
    beforeValue();
    put(json);
    return this;
  }

  /** Adds the fields of a non-empty object that is already compact JSON. */
  JsonWriter fieldsOf(byte[] object) {
    beforeValue();
    put(Arrays.copyOfRange(object, 1, object.length - 1));
    return this;
  }

  /** A value that is already JSON, in ASCII. */
  public JsonWriter literal(String json) {
    beforeValue();
    if (!putIfPlain(json)) {
      put(json.getBytes(US_ASCII));
    }
    return this;
  }

  public JsonWriter string(String text) {
    beforeValue();
    put('"');
    if (!putIfPlain(text)) {
      var escaped = new StringBuilder();
      JsonStringEncoder.getInstance().quoteAsString(text, escaped);
      put(escaped.toString().getBytes(UTF_8));
    }
    put('"');
    return this;
  }

  /** Nearly every string is ASCII that needs no escapes. */
  private boolean putIfPlain(String text) {
    int length = text.length();
    if (length > MAX_PLAIN_CHARS) {
      return false;
    }
    char[] from = chars;
    text.getChars(0, length, from, 0);
    makeRoom(length);
    byte[] to = out;
    int start = size;
    for (int i = 0; i < length; i++) {
      char c = from[i];
      if (c < ' ' || c > '~' || c == '"' || c == '\\') {
        return false;
      }
      to[start + i] = (byte) c;
    }
    size += length;
    return true;
  }

  private void putHex(long bits) {
    makeRoom(Long.SIZE / 4);
    for (int shift = Long.SIZE - 4; shift >= 0; shift -= 4) {
      out[size++] = HEX_DIGITS[(int) (bits >>> shift) & 0xf];
    }
  }

  private void put(char ascii) {
    makeRoom(1);
    out[size++] = (byte) ascii;
  }

  private void put(byte[] bytes) {
    if (pieces != null && size + bytes.length > MAX_KEPT_BYTES) {
      pieces.accept(ByteBuffer.wrap(out, 0, size));
      pieces.accept(ByteBuffer.wrap(bytes));
      size = 0;
      return;
    }
    makeRoom(bytes.length);
    System.arraycopy(bytes, 0, out, size, bytes.length);
    size += bytes.length;
  }

  private void makeRoom(int bytes) {
    if (bytes > out.length - size) {
      out = Arrays.copyOf(out, Math.max(size + bytes + INITIAL_BYTES, size + size / 2));
    }
  }

  private JsonWriter open(char bracket) {
    beforeValue();
    put(bracket);
    needsComma = false;
    return this;
  }

  private JsonWriter close(char bracket) {
    put(bracket);
    needsComma = true;
    return this;
  }

  private void beforeValue() {
    if (needsComma) {
      put(',');
    }
    needsComma = true;
  }
}
