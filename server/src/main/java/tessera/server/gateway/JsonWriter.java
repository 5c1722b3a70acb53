package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import tessera.base.ServerId;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Writes JSON straight into a socket's buffer. Unlike Jackson's generator it takes a board's state
 * and an edit's operations as the UTF-8 that they already are.
 */
final class JsonWriter {
  private final ByteBuf out;
  private boolean needsComma;

  JsonWriter(ByteBuf out) {
    this.out = out;
  }

  JsonWriter beginObject() {
    return open('{');
  }

  JsonWriter endObject() {
    return close('}');
  }

  JsonWriter beginArray() {
    return open('[');
  }

  JsonWriter endArray() {
    return close(']');
  }

  JsonWriter name(String name) {
    string(name);
    out.writeByte(':');
    needsComma = false;
    return this;
  }

  JsonWriter field(String name, String value) {
    return name(name).string(value);
  }

  JsonWriter field(String name, long value) {
    return name(name).literal(Long.toString(value));
  }

  JsonWriter field(String name, List<ServerId> servers) {
    name(name).beginArray();
    servers.forEach(server -> string(server.name()));
    return endArray();
  }

  JsonWriter rawField(String name, byte[] json) {
    name(name).beforeValue();
    out.writeBytes(json);
    return this;
  }

  /** A value that is already JSON, in ASCII. */
  JsonWriter literal(String json) {
    beforeValue();
    out.writeCharSequence(json, US_ASCII);
    return this;
  }

  JsonWriter string(String text) {
    beforeValue();
    out.writeByte('"');
    ByteBufUtil.writeUtf8(out, needsEscapes(text) ? escaped(text) : text);
    out.writeByte('"');
    return this;
  }

  private static boolean needsEscapes(String text) {
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c < ' ' || c == '"' || c == '\\' || Character.isSurrogate(c)) {
        return true;
      }
    }
    return false;
  }

  private static CharSequence escaped(String text) {
    // The round trip replaces half a surrogate pair, with which Netty would swallow what follows.
    var escaped = new StringBuilder();
    JsonStringEncoder.getInstance().quoteAsString(new String(text.getBytes(UTF_8), UTF_8), escaped);
    return escaped;
  }

  private JsonWriter open(char bracket) {
    beforeValue();
    out.writeByte(bracket);
    needsComma = false;
    return this;
  }

  private JsonWriter close(char bracket) {
    out.writeByte(bracket);
    needsComma = true;
    return this;
  }

  private void beforeValue() {
    if (needsComma) {
      out.writeByte(',');
    }
    needsComma = true;
  }
}
