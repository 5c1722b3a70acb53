package tessera.api;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;

/**
 * A board's name and settings, as stored in a backup.
 *
 * @param pinned the roster that was requested, or empty
 * @param initDigest lets a restored board still recognise the request that created it
 */
public record BoardSpec(
    String name,
    String app,
    int replicas,
    String affinity,
    List<ServerId> pinned,
    String initDigest) {
  public static BoardSpec read(Decoder in) {
    return new BoardSpec(
        in.string(), in.string(), in.int31(), in.string(), in.list(ServerId::read), in.string());
  }

  public void write(Encoder out) {
    out.string(name).string(app).number(replicas).string(affinity);
    out.list(pinned, ServerId::write).string(initDigest);
  }
}
