package tessera.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import tessera.base.Decoder;
import tessera.base.Encoder;

/** A subject and one of its clients, as two encoded strings in one array. */
public final class Author {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  /** The room that an encoder wants for two lengths. */
  private static final int FRAMING_BYTES = 12;

  private Author() {}

  public static byte[] of(String subject, String client) {
    var out = new Encoder(subject.length() + client.length() + FRAMING_BYTES);
    return out.string(subject).string(client).toBytes();
  }

  static byte[] read(Decoder in) {
    int start = in.offset();
    in.skipBytes();
    in.skipBytes();
    return in.bytesSince(start);
  }

  public static int hashOf(byte[] author) {
    return HASHER.hashBytesToInt(author);
  }

  /** Returns the hash of the author that comes next, and passes it. */
  public static int hashOfNext(Decoder in, byte[] bytes) {
    int start = in.offset();
    in.skipBytes();
    in.skipBytes();
    return HASHER.hashBytesToInt(bytes, start, in.offset() - start);
  }

  public static String subjectOf(byte[] author) {
    return author[0] >= 0 ? new String(author, 1, author[0], UTF_8) : new Decoder(author).string();
  }

  public static String clientOf(byte[] author) {
    // A length under 128 is one byte.
    if (author[0] >= 0 && author[author[0] + 1] >= 0) {
      return new String(author, author[0] + 2, author[author[0] + 1], UTF_8);
    }
    var in = new Decoder(author);
    in.skipBytes();
    return in.string();
  }

  /** Compares the clients as strings, and then the subjects. */
  public static int compare(byte[] one, byte[] other) {
    if (Arrays.equals(one, other)) {
      return 0;
    }
    int order = clientOf(one).compareTo(clientOf(other));
    return order != 0 ? order : subjectOf(one).compareTo(subjectOf(other));
  }
}
