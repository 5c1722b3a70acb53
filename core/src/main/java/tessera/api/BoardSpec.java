package tessera.api;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.Stream;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;

/**
 * A board's name and settings, as stored in a backup.
 *
 * @param pinned the roster that was requested, or empty
 * @param initDigest lets a restored board still recognise the request that created it. If the size
 *     or the pins are no longer those of that request, it goes on with the request's
 */
public record BoardSpec(
    String name,
    String app,
    int replicas,
    String affinity,
    List<ServerId> pinned,
    String initDigest) {
  private static final String SEPARATOR = "/";

  /** Returns these settings with another size and other pins, which remember the original ones. */
  public BoardSpec placedAs(int otherReplicas, List<ServerId> otherPins) {
    boolean isSame = otherReplicas == replicas && otherPins.equals(pinned);
    String digest =
        isSame || initDigest.isEmpty() || initDigest.contains(SEPARATOR)
            ? initDigest
            : Stream.concat(
                    Stream.of(initDigest, Integer.toString(replicas)),
                    pinned.stream().map(ServerId::name))
                .collect(joining(SEPARATOR));
    return new BoardSpec(name, app, otherReplicas, affinity, otherPins, digest);
  }

  /** Returns the settings with which the board was created. */
  public BoardSpec asCreated() {
    List<String> parts = List.of(initDigest.split(SEPARATOR, -1));
    if (parts.size() < 2 || !parts.get(1).matches("[0-9]")) {
      return this;
    }
    List<ServerId> pins = parts.stream().skip(2).map(ServerId::new).toList();
    return new BoardSpec(name, app, Integer.parseInt(parts.get(1)), affinity, pins, parts.get(0));
  }

  public static BoardSpec read(Decoder in) {
    return new BoardSpec(
        in.string(), in.string(), in.int31(), in.string(), in.list(ServerId::read), in.string());
  }

  public void write(Encoder out) {
    out.string(name).string(app).number(replicas).string(affinity);
    out.list(pinned, ServerId::write).string(initDigest);
  }
}
