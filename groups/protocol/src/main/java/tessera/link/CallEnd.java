package tessera.link;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.runtime.Network;

/**
 * One end of one of the {@link SessionlessCalls}: the message that it sends, and the one that it
 * receives. Each encrypted piece says how much has arrived, and carries the next bytes that the
 * other end lacks. One piece is in flight at a time, so there is no window to manage.
 */
final class CallEnd {
  /** The rest of a datagram is for the two headers, their tags and the piece's own numbers. */
  private static final int PIECE_BYTES =
      Network.MAX_DATAGRAM_BYTES - 2 * DatagramHeader.MIN_DATAGRAM_BYTES - 32;

  private static final ServerId CALLER = new ServerId("caller");
  private static final ServerId CALLEE = new ServerId("callee");

  private final long ticket;
  private final List<SessionCipher> ciphers;
  private final Encoder incoming = new Encoder();
  private byte @Nullable [] outgoing;
  private int acknowledged;
  private boolean isComplete;
  private long lastSent;
  private long lastReceived;

  private CallEnd(long ticket, List<SessionCipher> ciphers) {
    this.ticket = ticket;
    this.ciphers = ciphers;
  }

  /** The keys depend on a random number from each end, so no other call has them. */
  static CallEnd ofCaller(Keyring keys, long id, long ticket) {
    return new CallEnd(ticket, keys.ciphers(new Member(CALLER, id), new Member(CALLEE, ticket)));
  }

  static CallEnd ofCallee(Keyring keys, long id, long ticket) {
    return new CallEnd(ticket, keys.ciphers(new Member(CALLEE, ticket), new Member(CALLER, id)));
  }

  long ticket() {
    return ticket;
  }

  void send(byte[] message) {
    outgoing = message;
  }

  /** Returns the other end's message, once all of it has arrived. */
  byte @Nullable [] received() {
    return isComplete ? incoming.toBytes() : null;
  }

  byte[] nextPiece() {
    var out = new Encoder().number(incoming.size()).flag(outgoing != null);
    if (outgoing != null) {
      out.number(outgoing.length).number(acknowledged);
      out.raw(outgoing, acknowledged, Math.min(PIECE_BYTES, outgoing.length - acknowledged));
    }
    return seal(out.toBytes());
  }

  byte[] seal(byte[] plaintext) {
    byte[] sealed = new byte[DatagramHeader.MIN_DATAGRAM_BYTES + plaintext.length];
    ciphers.get(0).seal(++lastSent, plaintext, plaintext.length, sealed);
    return sealed;
  }

  /** Whether a piece is later than all that came before, and so is neither stale nor a replay. */
  boolean isNew(byte[] piece) {
    return piece.length >= DatagramHeader.MIN_DATAGRAM_BYTES
        && DatagramHeader.number(piece) > lastReceived;
  }

  /** Takes a piece that {@link #isNew}, and returns whether it has brought the call any further. */
  boolean onPiece(byte[] piece) {
    var in = new Decoder(open(piece));
    lastReceived = DatagramHeader.number(piece);
    int arrived = in.int31();
    if (arrived > (outgoing == null ? 0 : outgoing.length)) {
      throw new MalformedException("more has arrived than was sent");
    }
    boolean isProgress = arrived > acknowledged;
    acknowledged = Math.max(acknowledged, arrived);
    return (in.flag() && append(in.int31(), in.int31(), in.rest())) || isProgress;
  }

  private boolean append(int total, int offset, byte[] bytes) {
    if (total > SessionlessCalls.MAX_MESSAGE_BYTES || bytes.length > total - offset) {
      throw new MalformedException("a piece lies outside its message");
    }
    if (isComplete || offset != incoming.size()) {
      return false;
    }
    incoming.raw(bytes, 0, bytes.length);
    isComplete = incoming.size() == total;
    return true;
  }

  private byte[] open(byte[] piece) {
    byte[] plaintext = new byte[piece.length];
    for (SessionCipher cipher : ciphers) {
      int length = cipher.open(piece, piece.length, plaintext);
      if (length >= 0) {
        return Arrays.copyOf(plaintext, length);
      }
    }
    throw new MalformedException("a piece is not of this call");
  }
}
