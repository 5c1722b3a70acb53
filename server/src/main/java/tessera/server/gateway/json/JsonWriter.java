package tessera.server.gateway.json;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import tessera.base.ServerId;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Writes JSON as UTF-8. Unlike Jackson's generator, it copies a board's state and an edit's
 * operations as the bytes that they already are.
 */
public final class JsonWriter {
  private static final int INITIAL_BYTES = 512;
  private static final int MAX_KEPT_BYTES = 64 << 10;

  private byte[] out = new byte[INITIAL_BYTES];
  private int size;
  private boolean needsComma;

  /** One object, with the fields that {@code fields} writes. The writer can then be used again. */
  public byte[] object(Consumer<JsonWriter> fields) {
    size = 0;
    needsComma = false;
    fields.accept(beginObject());
    endObject();
    byte[] object = Arrays.copyOf(out, size);
    if (out.length > MAX_KEPT_BYTES) {
      out = new byte[INITIAL_BYTES];
    }
    return object;
  }

  JsonWriter beginObject() {
    return open('{');
  }

  JsonWriter endObject() {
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

  public JsonWriter field(String name, String value) {
    return name(name).string(value);
  }

  public JsonWriter field(String name, long value) {
    return name(name).literal(Long.toString(value));
  }

  JsonWriter field(String name, List<ServerId> servers) {
    name(name).beginArray();
    servers.forEach(server -> string(server.name()));
    return endArray();
  }

  public JsonWriter rawField(String name, byte[] json) {
    name(name).beforeValue();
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
    put(json.getBytes(US_ASCII));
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
    makeRoom(length);
    for (int i = 0; i < length; i++) {
      char c = text.charAt(i);
      if (c < ' ' || c > '~' || c == '"' || c == '\\') {
        return false;
      }
      out[size + i] = (byte) c;
    }
    size += length;
    return true;
  }

  private void put(char ascii) {
    makeRoom(1);
    out[size++] = (byte) ascii;
  }

  private void put(byte[] bytes) {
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
