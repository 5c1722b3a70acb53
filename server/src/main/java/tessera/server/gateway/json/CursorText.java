package tessera.server.gateway.json;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import tessera.api.Answer;
import tessera.api.FeedCursor;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * The text of a {@link FeedCursor}: a version, and the compressed cursor in Base64. It is not
 * signed, since it grants no right. The compression's checksum reveals one that was cut or changed.
 */
public final class CursorText {
  private static final String VERSION = "1.";

  /** No cursor of {@link FeedCursor#MAX_BOARDS} is longer before its compression. */
  private static final int MAX_PLAIN_BYTES = 24 << 20;

  private CursorText() {}

  static String of(FeedCursor cursor) {
    var plain = new Encoder(64 + 24 * cursor.places().size());
    cursor.write(plain);
    var packed = new ByteArrayOutputStream();
    var deflater = new Deflater(Deflater.BEST_SPEED);
    try (var out = new DeflaterOutputStream(packed, deflater, 8 << 10)) {
      out.write(plain.buffer(), 0, plain.size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      deflater.end();
    }
    return VERSION + Base64.getUrlEncoder().withoutPadding().encodeToString(packed.toByteArray());
  }

  /** Reads a client's cursor, or denies the request. */
  public static FeedCursor read(String text) {
    try {
      if (text.startsWith(VERSION)) {
        var in =
            new Decoder(unpack(Base64.getUrlDecoder().decode(text.substring(VERSION.length()))));
        FeedCursor cursor = FeedCursor.read(in);
        if (in.remaining() == 0
            && cursor.places().keySet().stream().allMatch(NameSyntax::isValid)) {
          return cursor;
        }
      }
    } catch (IOException | IllegalArgumentException | MalformedException e) {
      throw notACursor();
    }
    throw notACursor();
  }

  private static byte[] unpack(byte[] packed) throws IOException {
    try (var in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      byte[] plain = in.readNBytes(MAX_PLAIN_BYTES);
      if (in.read() >= 0) {
        throw new IOException("too long");
      }
      return plain;
    }
  }

  private static RequestDeniedException notACursor() {
    return new RequestDeniedException(
        Answer.Invalid.Reason.BAD_CURSOR,
        "\"cursor\" must be one that a page of the feed has given, whole");
  }
}
