package tessera.directory;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HexFormat;
import java.util.List;
import tessera.api.BoardSpec;
import tessera.api.Request;
import tessera.base.ServerId;

/**
 * The settings that a board was created with. Two create requests refer to the same board if their
 * settings are equal.
 *
 * @param pinned the roster that was requested, or empty
 * @param initDigest a hash of the {@code init} document, which the directory discards after
 *     founding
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

  public static BoardSettings of(BoardSpec spec) {
    return new BoardSettings(
        spec.app(), spec.replicas(), spec.affinity(), spec.pinned(), spec.initDigest());
  }

  public BoardSpec specOf(String board) {
    return new BoardSpec(board, app, replicas, affinity, pinned, initDigest);
  }

  /** These differ for a board that was restored with another size, or without its pins. */
  public BoardSettings asCreated() {
    return of(specOf("").asCreated());
  }

  /** Returns settings for a board recovered from its replicas, which record only its app. */
  public static BoardSettings unknown(String app, int replicas) {
    return new BoardSettings(app, replicas, "", List.of(), "");
  }

  public boolean guidePlacement() {
    return !pinned.isEmpty() || !affinity.isEmpty();
  }

  public boolean isKnown() {
    return !initDigest.isEmpty();
  }

  BoardSettings withReplicas(int count) {
    return new BoardSettings(app, count, affinity, pinned, initDigest);
  }
}
