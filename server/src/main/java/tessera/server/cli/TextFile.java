package tessera.server.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a file that an operator has written, as Windows' editors and shells save it too. */
final class TextFile {
  /** Stands in the text for bytes that are not UTF-8. */
  static final String UNREADABLE = "\uFFFD";

  private static final int MAX_BYTES = 16 << 20;

  private TextFile() {}

  /** The file is in UTF-8, unless a byte order mark says that it is in UTF-16. */
  static String read(Path file) throws IOException {
    byte[] bytes;
    try (InputStream in = Files.newInputStream(file)) {
      bytes = in.readNBytes(MAX_BYTES + 1);
    }
    if (bytes.length > MAX_BYTES) {
      throw new IOException("it is over 16 MiB");
    }
    int mark = bytes.length < 2 ? 0 : ((bytes[0] & 0xFF) << 8) | (bytes[1] & 0xFF);
    String text = new String(bytes, mark == 0xFFFE || mark == 0xFEFF ? UTF_16 : UTF_8);
    return text.startsWith("\uFEFF") ? text.substring(1) : text;
  }
}
