package tessera.server.audit;

import java.util.List;
import tessera.fuzz.Codec;
import tessera.fuzz.Target;

/** Fuzzes the messages with which servers copy the audit log. */
public final class JournalMessageTarget implements Target {
  private final Codec<JournalMessage> codec = Codec.of(JournalMessage::read, JournalMessage::write);

  @Override
  public List<byte[]> seeds() {
    return List.of(
        codec.write(new JournalMessage.Append(1, 2, new byte[] {'3'})),
        codec.write(new JournalMessage.Holds(1, 2)));
  }

  @Override
  public boolean feed(byte[] input) {
    return codec.feed(input);
  }
}
