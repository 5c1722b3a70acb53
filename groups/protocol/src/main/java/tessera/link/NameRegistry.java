package tessera.link;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.ServerId;

/**
 * An ordered record of which process holds each name, if the program keeps one. Every answer to a
 * hello says what the answering server's copy has for the sender's name. A process that was
 * replaced while it was frozen or cut off thus hears of it from the first server that it greets,
 * even from one that will have no session with it.
 */
public interface NameRegistry {
  /** The registry of a program that keeps none. */
  NameRegistry NONE = name -> Holder.UNKNOWN;

  /**
   * The incarnation that held a name at one point in the registry's history. The statement stays
   * true however late it arrives, and however often.
   *
   * @param history identifies the history within which two values of {@code seq} can be compared
   * @param epoch the epoch of a roster that the group which keeps the registry has installed
   */
  record Holder(long incarnation, long history, long seq, long epoch) {
    public static final Holder UNKNOWN = new Holder(0, 0, 0, 0);

    static Holder read(Decoder in) {
      return new Holder(in.fixed64(), in.number(), in.number(), in.number());
    }

    void write(Encoder out) {
      out.fixed64(incarnation).number(history).number(seq).number(epoch);
    }
  }

  Holder holderOf(ServerId name);

  /** Is told of another process with this server's name, which has answered this one. */
  default void onNamesakeRunning(Member namesake) {}

  /**
   * Is told whom a peer lists under this server's name, before any session with it begins.
   *
   * @param isShutOut whether the peer has given its session with this name to another process
   */
  default void onOwnNameListed(ServerId peer, Holder holder, boolean isShutOut) {}
}
