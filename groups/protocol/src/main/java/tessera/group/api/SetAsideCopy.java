package tessera.group.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.group.message.GroupSnapshot;
import tessera.group.message.LogEntry;
import tessera.group.message.Multicast;
import tessera.log.Ledger;
import tessera.log.Log;

/**
 * Describes the log of an erased replica that {@link tessera.group.store.SetAsideCopies} keeps.
 * Each has a ledger of its own, whose state is this description and whose checkpoint is the copied
 * log.
 *
 * @param number tells it from the others on this server. It is used again once the copy is gone
 * @param name the application's, at the time
 * @param hour the server's count of running hours at the time
 */
public record SetAsideCopy(
    int number, GroupId group, String name, Cause cause, long wallMillis, long hour, long bytes) {
  /** Why the replica was erased. */
  public enum Cause {
    /** The group is no more. */
    DELETED,
    /** The group went on without this server while it was out of touch. */
    REPLACED,
    /** An operator accepted the loss of this disk, so the survivors may lack what it held. */
    DECLARED_LOST
  }

  /** The ledger on the server's shelf that counts the running hours. The copies come after it. */
  public static final int HOURS_LEDGER = 1_000;

  /** The complete copies in a log, by number. */
  public static List<SetAsideCopy> allIn(Log log) {
    var copies = new ArrayList<SetAsideCopy>();
    for (int ledgerNumber : log.ledgers(Log.Namespace.SERVER)) {
      Ledger ledger = log.ledger(Log.Namespace.SERVER, ledgerNumber);
      byte[] state = ledger.state();
      if (ledgerNumber > HOURS_LEDGER && state != null && ledger.lastIndex() > 0) {
        copies.add(read(new Decoder(state)));
      }
    }
    return copies;
  }

  public static Ledger ledgerOf(int number, Log log) {
    return log.ledger(Log.Namespace.SERVER, HOURS_LEDGER + number);
  }

  static SetAsideCopy read(Decoder in) {
    return new SetAsideCopy(
        in.int31(),
        new GroupId(in.int31()),
        in.string(),
        in.choice(Cause.values()),
        in.fixed64(),
        in.number(),
        in.number());
  }

  public void write(Encoder out) {
    out.number(number).number(group.number()).string(name).choice(cause);
    out.fixed64(wallMillis).number(hour).number(bytes);
  }

  /**
   * Gives the application's last checkpoint, if any, and then each of its messages that was logged
   * after it. The last of those may never have been safe. It waits for the disk.
   */
  public void replay(Log log, Consumer<byte[]> snapshot, Consumer<Application.Delivered> messages) {
    ledgerOf(number, log)
        .replay(
            content -> {
              var in = new Decoder(content);
              while (in.remaining() > 0) {
                if (in.flag()) {
                  snapshot.accept(GroupSnapshot.fromBytes(in.bytes()).state());
                } else if (LogEntry.read(new Decoder(in.bytes())) instanceof LogEntry.Message entry
                    && entry.multicast().audience() == Multicast.Audience.APPLICATION) {
                  messages.accept(
                      new Application.Delivered(entry.position(), entry.multicast().payload()));
                }
              }
            },
            unused -> {});
  }

  /** Appends a replica's checkpoint and records in the form that {@link #replay} reads. */
  public static void copy(Ledger replica, Encoder out) {
    replica.replay(
        checkpoint -> out.flag(true).bytes(checkpoint), record -> out.flag(false).bytes(record));
  }
}
