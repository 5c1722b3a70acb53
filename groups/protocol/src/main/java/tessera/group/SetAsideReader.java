package tessera.group;

import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import tessera.base.Decoder;
import tessera.group.api.SetAsideCopy;
import tessera.group.message.GroupSnapshot;
import tessera.group.message.LogEntry;
import tessera.group.message.Multicast;
import tessera.log.Log;

/** Reads the log of an erased replica that a server has set aside, for an operator's tools. */
public final class SetAsideReader {
  private SetAsideReader() {}

  /**
   * Passes the application's last checkpoint, if there is one, and then each application message
   * that was logged after it, with its position. The last of those messages may never have become
   * safe. This method blocks on disk reads.
   */
  public static void replay(
      SetAsideCopy copy, Log log, Consumer<byte[]> snapshot, ObjLongConsumer<byte[]> messages) {
    SetAsideCopy.ledgerOf(copy.number(), log)
        .replay(
            content -> {
              var in = new Decoder(content);
              while (in.remaining() > 0) {
                if (in.flag()) {
                  snapshot.accept(GroupSnapshot.fromBytes(in.bytes()).state());
                } else if (LogEntry.read(new Decoder(in.bytes())) instanceof LogEntry.Message entry
                    && entry.multicast().audience() == Multicast.Audience.APPLICATION) {
                  messages.accept(entry.multicast().payload(), entry.position());
                }
              }
            },
            unused -> {});
  }
}
