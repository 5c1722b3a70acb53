package tessera.limit;

/** Scans JSON in place. Members may come in any order. Escapes are skipped, and not decoded. */
final class JsonScanner {
  private static final long EACH_BYTE = 0x0101010101010101L;

  private byte[] bytes = {};
  int position;

  /** The range of the last string that was scanned, without its quotes. */
  int stringAt;

  int stringLength;

  JsonScanner start(byte[] bytes, int position) {
    this.bytes = bytes;
    this.position = position;
    return this;
  }

  void expect(char token) {
    if (peek() != token) {
      throw new IllegalArgumentException("expected " + token + " at " + position);
    }
    position++;
  }

  /** Moves to the next element of an object or array, or past its closing bracket. */
  boolean hasNext(char closing) {
    int token = peek();
    if (token == closing || token == ',') {
      position++;
    }
    return token != closing;
  }

  /** Returns the {@linkplain Hash#symbol symbol} of a member's name, and moves to its value. */
  long key() {
    long key = symbol();
    expect(':');
    return key;
  }

  long symbol() {
    string();
    return Hash.symbol(bytes, stringAt, stringLength);
  }

  /** Scans a string, looking at eight bytes at once for a quote, backslash or control character. */
  void string() {
    expect('"');
    stringAt = position;
    while (true) {
      long word = Bytes.getLong(bytes, position);
      long found =
          bytesBelow(word ^ ('"' * EACH_BYTE), 1)
              | bytesBelow(word ^ ('\\' * EACH_BYTE), 1)
              | bytesBelow(word, ' ');
      if (found == 0) {
        position += Long.BYTES;
        continue;
      }
      position += Long.numberOfTrailingZeros(found) / Byte.SIZE;
      if (bytes[position] == '"') {
        stringLength = position++ - stringAt;
        return;
      } else if (bytes[position] != '\\') {
        throw new IllegalArgumentException("a control character at " + position);
      }
      position += 2;
    }
  }

  long number() {
    long value = 0;
    for (int digit = peek(); digit >= '0' && digit <= '9'; digit = bytes[++position]) {
      value = value * 10 + digit - '0';
    }
    return value;
  }

  void skipValue() {
    switch (peek()) {
      case '"' -> string();
      case '{' -> {
        position++;
        while (hasNext('}')) {
          key();
          skipValue();
        }
      }
      case '[' -> {
        position++;
        while (hasNext(']')) {
          skipValue();
        }
      }
      default -> {
        do {
          position++;
        } while (bytes[position] > ',' && bytes[position] != '}' && bytes[position] != ']');
      }
    }
  }

  private int peek() {
    while (bytes[position] <= ' ') {
      position++;
    }
    return bytes[position];
  }

  /** The lowest bit set in the result belongs to the word's first byte that is below the bound. */
  private static long bytesBelow(long word, int bound) {
    return (word - bound * EACH_BYTE) & ~word & (0x80 * EACH_BYTE);
  }
}
