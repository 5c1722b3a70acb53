package tessera.group;

import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;

/**
 * What the replicas of one group say to each other. Between two incarnations these arrive once.
 * Standings and {@link ChangeMessage}s go in {@link Bulletin}s, and the others on the group's own
 * stream; each way keeps its order, but may overtake the other. A message begins with its tag, and
 * a tag is never given a second meaning.
 */
sealed interface GroupMessage
    permits Standing, Standing.Query, Standing.Update, ChangeMessage, ViewMessage, TransferMessage {
  void write(Encoder out);

  /** For one of several messages that may name the same servers. */
  default void write(Encoder out, Standing.Names names) {
    write(out);
  }

  static GroupMessage fromBytes(byte[] bytes) {
    return read(new Decoder(bytes));
  }

  static GroupMessage read(Decoder in) {
    return read(in, null);
  }

  /** With {@code names} if it was written with them. */
  static GroupMessage read(Decoder in, Standing.@Nullable Names names) {
    int tag = in.int31();
    return switch (tag) {
      case Standing.TAG -> Standing.read(in, names != null ? names : new Standing.Names());
      case Standing.Update.TAG -> Standing.Update.read(in);
      case Standing.Query.TAG -> new Standing.Query();
      case ChangeMessage.Propose.TAG -> new ChangeMessage.Propose(in.number());
      case ChangeMessage.Report.TAG ->
          new ChangeMessage.Report(
              in.number(), Point.read(in), in.flag(), QuorumRule.Witness.read(in), in.number());
      case ChangeMessage.Recheck.TAG -> new ChangeMessage.Recheck(in.number(), in.int31());
      case ChangeMessage.StillWedged.TAG -> new ChangeMessage.StillWedged(in.number(), in.int31());
      case ViewMessage.Data.TAG ->
          new ViewMessage.Data(in.number(), in.number(), in.list(Multicast::read));
      case ViewMessage.Order.TAG ->
          new ViewMessage.Order(in.number(), in.number(), in.list(ViewMessage.Slot::read));
      case ViewMessage.HowFar.TAG -> new ViewMessage.HowFar(in.number(), in.number());
      case ViewMessage.ThisFar.TAG ->
          new ViewMessage.ThisFar(in.number(), in.number(), in.number());
      case TransferMessage.Fetch.TAG ->
          new TransferMessage.Fetch(
              in.number(),
              in.number(),
              in.number(),
              in.choice(TransferMessage.Fetch.Need.values()),
              in.int31());
      case TransferMessage.Tail.TAG ->
          new TransferMessage.Tail(in.number(), in.list(Entry::read), in.number(), in.flag());
      case TransferMessage.Chunk.TAG ->
          new TransferMessage.Chunk(in.number(), in.bytes(), in.flag());
      case TransferMessage.Unavailable.TAG ->
          new TransferMessage.Unavailable(in.number(), Point.read(in));
      default -> throw new MalformedException("unknown group message " + tag);
    };
  }

  default byte[] toBytes() {
    var out = new Encoder();
    write(out);
    return out.toBytes();
  }
}
