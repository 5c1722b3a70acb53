package tessera.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.InputStreamReader;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;

/**
 * Rewrites JSON so that equal values have equal bytes, as RFC 8785 does. It differs in one point: a
 * number is not rounded to a double first. Two states of a user's app could otherwise differ in the
 * last digits of a {@code long}, and have one form.
 *
 * <p>It builds no tree. Members are written as they come, and are then put in order in place.
 */
final class CanonicalJson {
  /** A table of names can overflow on names that were chosen to collide. */
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .build())
          .build();

  // ECMAScript writes no exponent if the decimal point is this many places after the first digit.
  private static final int MIN_PLAIN_POINT = -5;
  private static final int MAX_PLAIN_POINT = 21;

  private record Member(String name, int from, int to) {}

  private final JsonParser in;
  private byte[] out;
  private int size;

  private CanonicalJson(JsonParser in, int expectedBytes) {
    this.in = in;
    this.out = new byte[expectedBytes];
  }

  /** Bytes that are not one JSON value are returned as they are, and so equal no other form. */
  static ByteBuffer of(byte[] json) {
    var text = new InputStreamReader(new ByteArrayInputStream(json), UTF_8.newDecoder());
    try (JsonParser in = JSON.createParser(ObjectReadContext.empty(), text)) {
      var writer = new CanonicalJson(in, json.length);
      if (in.nextToken() != null) {
        writer.value(in.currentToken());
      }
      return in.nextToken() == null
          ? ByteBuffer.wrap(writer.out, 0, writer.size)
          : ByteBuffer.wrap(json);
    } catch (JacksonException notJson) {
      return ByteBuffer.wrap(json);
    }
  }

  private void value(JsonToken token) {
    switch (token) {
      case START_OBJECT -> object();
      case START_ARRAY -> array();
      case VALUE_STRING -> string(in.getString());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> put(number(in.getString()));
      default -> put(in.getString());
    }
  }

  private void array() {
    put('[');
    int start = size;
    for (JsonToken next = in.nextToken(); next != JsonToken.END_ARRAY; next = in.nextToken()) {
      commaUnlessAt(start);
      value(next);
    }
    put(']');
  }

  private void object() {
    put('{');
    int start = size;
    var members = new ArrayList<Member>();
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      commaUnlessAt(start);
      int from = size;
      string(name);
      put(':');
      value(in.nextToken());
      members.add(new Member(name, from, size));
    }
    sort(members, start);
    put('}');
  }

  private void sort(List<Member> members, int start) {
    List<Member> sorted = members.stream().sorted(Comparator.comparing(Member::name)).toList();
    if (!sorted.equals(members)) {
      byte[] unsorted = Arrays.copyOfRange(out, start, size);
      size = start;
      for (Member member : sorted) {
        commaUnlessAt(start);
        put(unsorted, member.from() - start, member.to() - start);
      }
    }
  }

  private void string(String text) {
    put('"');
    int plainFrom = 0;
    for (int at = 0; at < text.length(); at++) {
      char c = text.charAt(at);
      if (Character.isHighSurrogate(c) && text.codePointAt(at) != c) {
        at++;
      } else if (c < ' ' || c == '"' || c == '\\' || Character.isSurrogate(c)) {
        put(text.substring(plainFrom, at));
        put(escape(c));
        plainFrom = at + 1;
      }
    }
    put(text.substring(plainFrom));
    put('"');
  }

  private static String escape(char c) {
    int letter = "\"\\\b\t\n\f\r".indexOf(c);
    return "\\" + (letter >= 0 ? "\"\\btnfr".charAt(letter) : "u" + HexFormat.of().toHexDigits(c));
  }

  /** Lays out a number's significant digits as ECMAScript's {@code Number::toString} does. */
  private static String number(String written) {
    if (written.startsWith("-")) {
      String magnitude = number(written.substring(1));
      return magnitude.equals("0") ? magnitude : "-" + magnitude;
    }
    String[] parts = written.toLowerCase(Locale.ROOT).split("e", 2);
    int dot = parts[0].indexOf('.');
    if (parts.length == 1 && dot < 0 && written.length() <= MAX_PLAIN_POINT) {
      return written;
    }
    String all = parts[0].replace(".", "");
    int from = 0;
    int to = all.length();
    while (from < to && all.charAt(from) == '0') {
      from++;
    }
    while (from < to && all.charAt(to - 1) == '0') {
      to--;
    }
    BigInteger exponent = parts.length == 1 ? BigInteger.ZERO : new BigInteger(parts[1]);
    int point = (dot < 0 ? all.length() : dot) - from;
    return from == to
        ? "0"
        : layOut(all.substring(from, to), exponent.add(BigInteger.valueOf(point)));
  }

  private static String layOut(String digits, BigInteger pointAfter) {
    int point = pointAfter.bitLength() < Integer.SIZE ? pointAfter.intValue() : Integer.MAX_VALUE;
    if (point < MIN_PLAIN_POINT || point > MAX_PLAIN_POINT) {
      BigInteger exponent = pointAfter.subtract(BigInteger.ONE);
      return layOut(digits, BigInteger.ONE) + (exponent.signum() > 0 ? "e+" : "e") + exponent;
    } else if (point <= 0) {
      return "0." + "0".repeat(-point) + digits;
    }
    return point >= digits.length()
        ? digits + "0".repeat(point - digits.length())
        : digits.substring(0, point) + "." + digits.substring(point);
  }

  private void commaUnlessAt(int start) {
    if (size > start) {
      put(',');
    }
  }

  private void put(char syntax) {
    makeRoom(1);
    out[size++] = (byte) syntax;
  }

  private void put(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    put(bytes, 0, bytes.length);
  }

  private void put(byte[] bytes, int from, int to) {
    makeRoom(to - from);
    System.arraycopy(bytes, from, out, size, to - from);
    size += to - from;
  }

  private void makeRoom(int bytes) {
    if (bytes > out.length - size) {
      out = Arrays.copyOf(out, size + Math.max(bytes, size / 4));
    }
  }
}
