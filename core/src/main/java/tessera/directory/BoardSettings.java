package tessera.directory;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HexFormat;
import java.util.List;
import tessera.api.Request;
import tessera.base.ServerId;

/**
 * What a board was made with. Two requests ask for the same board if these are equal.
 *
 * @param pinned the roster that was asked for, or empty
 * @param initDigest stands for the {@code init}, which the directory drops once it is used
 */
public record BoardSettings(
    String app, int replicas, String affinity, List<ServerId> pinned, String initDigest) {
  public static BoardSettings of(Request.CreateBoard request) {
    var digest = Hashing.xxh3_128().hashBytesTo128Bits(request.initJson());
    return new BoardSettings(
        request.app(),
        request.replicas(),
        request.affinity(),
        List.copyOf(request.servers()),
        HexFormat.of().formatHex(digest.toByteArray()));
  }

  /** For a board that is known only from its replicas, which keep nothing but its app. */
  public static BoardSettings unknown(String app, int replicas) {
    return new BoardSettings(app, replicas, "", List.of(), "");
  }

  boolean isKnown() {
    return !initDigest.isEmpty();
  }

  BoardSettings withReplicas(int count) {
    return new BoardSettings(app, count, affinity, pinned, initDigest);
  }
}
