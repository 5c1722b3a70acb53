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

  private static final int MAX_HEAD_BYTES = 4 << 10;

  /** A name, and an era of its own. */
  private static final int MAX_PLACE_BYTES = 1 << 10;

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
        int maxBytes = Math.min(MAX_PLAIN_BYTES, MAX_HEAD_BYTES + MAX_PLACE_BYTES * boardsIn(text));
        byte[] plain = unpack(text, maxBytes);
        if (plain.length > maxBytes) {
          throw notACursor();
        }
        var in = new Decoder(plain);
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

  /** Returns how many boards {@link #read} would give, without its work, or denies the request. */
  public static int boardsIn(String text) {
    try {
      if (text.startsWith(VERSION)) {
        return FeedCursor.readBoardCount(new Decoder(unpack(text, MAX_HEAD_BYTES)));
      }
    } catch (IOException | IllegalArgumentException | MalformedException e) {
      throw notACursor();
    }
    throw notACursor();
  }

  /** Stops one byte beyond the limit. */
  private static byte[] unpack(String text, int maxBytes) throws IOException {
    byte[] packed = Base64.getUrlDecoder().decode(text.substring(VERSION.length()));
    try (var in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      return in.readNBytes(maxBytes + 1);
    }
  }

  private static RequestDeniedException notACursor() {
    return new RequestDeniedException(
        Answer.Invalid.Reason.BAD_CURSOR,
        "\"cursor\" must be one that a page of the feed has given, whole");
  }
}
