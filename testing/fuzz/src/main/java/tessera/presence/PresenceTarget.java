package tessera.presence;

import java.util.List;
import tessera.api.Presence;
import tessera.fuzz.Codec;
import tessera.fuzz.Target;

/** Fuzzes the presence messages, such as cursors, that servers relay. */
public final class PresenceTarget implements Target {
  private final Codec<PresenceMessage> codec =
      new Codec<>(PresenceMessage::read, PresenceMessage::toBytes);

  @Override
  public List<byte[]> seeds() {
    return List.of(
        codec.write(PresenceMessage.listen("b")),
        codec.write(
            new PresenceMessage(
                PresenceMessage.Kind.OFFER, new Presence("b", "s", "c", new byte[] {'1'}))));
  }

  @Override
  public boolean feed(byte[] input) {
    return codec.feed(input);
  }
}
