package tessera.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Request;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/**
 * Reads clients' JSON into {@link Message}s in one pass and without a tree. An application's part
 * (operations, {@code init}) is checked for syntax, and otherwise passed on as the text that it is.
 */
final class JsonReader {
  static final int MAX_DEPTH = 64;

  /** So deep that the parser gives up, where {@link #MAX_DEPTH} spoils only one message. */
  private static final int HOPELESS_DEPTH = 1 << 17;

  private static final JsonFactory JSON =
      JsonFactory.builder()
          // Boards' ids are property names, and thousands of them would churn the symbol table.
          .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .recyclerPool(JsonRecyclerPools.threadLocalPool())
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNestingDepth(HOPELESS_DEPTH).build())
          .build();

  private final CharBuffer text;
  private final JsonParser parser;
  private Message message = new Message();

  private JsonReader(CharBuffer text) {
    this.text = text;
    this.parser = JSON.createParser(ObjectReadContext.empty(), text.array(), 0, text.length());
  }

  /** Reads an HTTP body, which is one object. */
  static Message readBody(ByteBuffer utf8) {
    List<Message> messages = new ArrayList<>();
    read(utf8, false, messages::add);
    messages.forEach(Message::requireSound);
    return messages.get(0);
  }

  /** Reads a frame: an object, or an array of them. Broken syntax ends it with a flawed message. */
  static void readFrame(ByteBuffer utf8, Consumer<Message> messages) {
    read(utf8, true, messages);
  }

  private static void read(ByteBuffer utf8, boolean many, Consumer<Message> messages) {
    CharBuffer text;
    try {
      text = UTF_8.newDecoder().decode(utf8);
    } catch (CharacterCodingException e) {
      var flawed = new Message();
      flawed.flaw(Denial.malformed("JSON must be encoded in UTF-8"));
      messages.accept(flawed);
      return;
    }
    new JsonReader(text).readAll(many, messages);
  }

  private void readAll(boolean many, Consumer<Message> messages) {
    try (parser) {
      if (parser.nextToken() == JsonToken.START_ARRAY && many) {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          readMessage();
          messages.accept(message);
          message = new Message();
        }
        if (expectEnd()) {
          return;
        }
      } else {
        readMessage();
        expectEnd();
      }
    } catch (StreamConstraintsException e) {
      flaw("the JSON is nested too deeply, or has too long a name or number");
    } catch (JacksonException e) {
      String what = e.getOriginalMessage().split(" \\(start marker|\n", 2)[0];
      flaw("this is not JSON, near character " + offset() + ": " + what);
    }
    messages.accept(message);
  }

  private boolean expectEnd() {
    boolean atEnd = parser.nextToken() == null;
    if (!atEnd) {
      flaw("send one JSON value, with nothing after it");
    }
    return atEnd;
  }

  private void readMessage() {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      flaw("a request must be a JSON object");
      skip();
      return;
    }
    int start = offset() - 1;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      // Elsewhere null means "left out", but it is a document like any other.
      if (parser.nextToken() != JsonToken.VALUE_NULL || name.equals("init")) {
        readField(name);
      }
    }
    message.bytes = ByteBufUtil.utf8Bytes(text, start, offset());
    if (message.bytes > Message.MAX_BYTES) {
      message.flaw(Denial.tooLarge());
    }
  }

  private void readField(String name) {
    switch (name) {
      case "type" -> message.type = string(name);
      case "ref" -> message.ref = number(name);
      case "token" -> message.token = string(name);
      case "client" -> message.client = string(name);
      case "n" -> message.n = count(name);
      case "at" -> message.at = count(name);
      case "settled" -> message.settled = count(name);
      case "timeoutMs" -> message.timeoutMillis = count(name);
      case "board" -> message.board = string(name);
      case "atLeast" -> message.atLeast = count(name);
      case "after" -> message.after = count(name);
      case "limit" -> message.limit = count(name);
      case "data" -> message.dataJson = raw();
      case "local" -> message.local = flag(name);
      case "app" -> message.app = string(name);
      case "replicas" -> message.replicas = count(name);
      case "affinity" -> message.affinity = string(name);
      case "servers" -> message.servers = strings(name, "an array of names");
      case "init" -> message.initJson = raw();
      case "boards" -> {
        if (parser.currentToken() == JsonToken.START_OBJECT) {
          message.parts = parts();
        } else {
          message.boards = strings(name, "an object (to edit) or an array of ids (to read)");
        }
      }
      default -> skip();
    }
  }

  private List<Request.Part> parts() {
    List<Request.Part> parts = new ArrayList<>(1);
    for (String board = parser.nextName(); board != null; board = parser.nextName()) {
      if (parser.nextToken() != JsonToken.START_ARRAY) {
        flaw("the operations for " + Denial.quote(board) + " must be an array");
      }
      parts.add(new Request.Part(board, raw()));
    }
    return parts;
  }

  private @Nullable String string(String name) {
    return expect(parser.currentToken() == JsonToken.VALUE_STRING, name, "a string")
        ? parser.getString()
        : null;
  }

  private @Nullable String number(String name) {
    return expect(parser.currentToken().isNumeric(), name, "a number") ? parser.getString() : null;
  }

  private boolean flag(String name) {
    return expect(parser.currentToken().isBoolean(), name, "true or false")
        && parser.getBooleanValue();
  }

  private long count(String name) {
    boolean isCount =
        parser.currentToken() == JsonToken.VALUE_NUMBER_INT
            && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER
            && parser.getLongValue() >= 0;
    return expect(isCount, name, "a whole number, 0 or more")
        ? parser.getLongValue()
        : Message.ABSENT;
  }

  private List<String> strings(String name, String kind) {
    List<String> strings = new ArrayList<>();
    if (expect(parser.currentToken() == JsonToken.START_ARRAY, name, kind)) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        if (expect(parser.currentToken() == JsonToken.VALUE_STRING, name, kind)) {
          strings.add(parser.getString());
        }
      }
    }
    return strings;
  }

  private boolean expect(boolean holds, String name, String kind) {
    if (!holds) {
      flaw("\"" + name + "\" must be " + kind);
      skip();
    }
    return holds;
  }

  /** The current value's own text, less the white space between its tokens. */
  private byte[] raw() {
    int start = (int) parser.currentTokenLocation().getCharOffset();
    skip();
    parser.finishToken();
    int end = offset();
    char[] chars = text.array();
    var compact = new StringBuilder(end - start);
    boolean quoted = false;
    for (int i = start; i < end; i++) {
      char c = chars[i];
      if (quoted || c > ' ') {
        compact.append(c);
      }
      if (c == '\\') {
        compact.append(chars[++i]);
      } else if (c == '"') {
        quoted = !quoted;
      }
    }
    return compact.toString().getBytes(UTF_8);
  }

  private void skip() {
    int depth = 0;
    for (JsonToken token = parser.currentToken(); token != null; token = parser.nextToken()) {
      if (token.isStructStart() && ++depth == MAX_DEPTH + 1) {
        flaw("the JSON is nested too deeply: at most " + MAX_DEPTH + " levels");
      } else if (token.isStructEnd()) {
        depth--;
      }
      if (depth == 0) {
        return;
      }
    }
  }

  private int offset() {
    return (int) parser.currentLocation().getCharOffset();
  }

  private void flaw(String advice) {
    message.flaw(Denial.malformed(advice));
  }
}
