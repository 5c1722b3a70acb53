package tessera.board;

import static tessera.base.Invariants.invariant;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.app.Hold;
import tessera.base.Decoder;
import tessera.base.Encoder;

/** One multi-board edit or read on one board, from the board's vote until it may be forgotten. */
final class Claim {
  /**
   * Whom to remind of a claim. Neither a fence nor the decider's own claim has anyone.
   *
   * @param view the decider's view when it asked
   */
  record Decider(String board, long view, long atMillis) {}

  /** Skeen's order. An undecided claim stands at its vote, the earliest that it can end up. */
  static final Comparator<Claim> IN_TURN =
      Comparator.<Claim>comparingLong(claim -> Math.max(claim.vote, claim.timestamp))
          .thenComparing(claim -> claim.part.id())
          .thenComparingLong(claim -> claim.vote);

  private final long vote;
  private final Part part;
  private final @Nullable Decider decider;
  private @Nullable Hold hold;
  private long timestamp;
  private long seq;

  /** A claim without a hold is a read's fence. */
  Claim(long vote, Part part, @Nullable Decider decider, @Nullable Hold hold) {
    this.vote = vote;
    this.part = part;
    this.decider = decider;
    this.hold = hold;
  }

  static Part fencePart(EditId id) {
    return new Part(id, new byte[0], List.of(), 0);
  }

  long vote() {
    return vote;
  }

  Part part() {
    return part;
  }

  @Nullable Decider decider() {
    return decider;
  }

  boolean isFence() {
    return part.opsJson().length == 0;
  }

  Event.Held toHeld() {
    return new Event.Held(part.id(), part.opsJson());
  }

  boolean isCommitted() {
    return timestamp != 0;
  }

  /** The {@code seq} at which it was applied, or 0. */
  long seq() {
    return seq;
  }

  void commit(long finalTimestamp) {
    invariant(finalTimestamp >= vote, "an edit's timestamp is the highest of its votes");
    timestamp = finalTimestamp;
  }

  /**
   * False if the application fails to. A sealed board goes on regardless, or it would never end.
   */
  boolean applyTo(Content content, boolean isSealed) {
    if (hold == null) {
      return true;
    }
    seq = content.seq() + 1;
    if (!content.apply(part, hold)) {
      if (!isSealed) {
        seq = 0;
        return false;
      }
      content.skip(part, hold);
    }
    hold = null;
    return true;
  }

  void releaseFrom(Content content) {
    if (hold != null) {
      content.release(hold);
      hold = null;
    }
  }

  void write(Encoder out) {
    part.write(out.number(vote));
    out.flag(decider != null);
    if (decider != null) {
      out.string(decider.board()).number(decider.view()).number(decider.atMillis());
    }
    out.number(timestamp).number(seq);
  }

  /** Holds are not in the application's snapshot: what was held can always be held again. */
  static Claim read(Decoder in, Content content) {
    var claim =
        new Claim(
            in.number(),
            Part.read(in),
            in.flag() ? new Decider(in.string(), in.number(), in.number()) : null,
            null);
    claim.timestamp = in.number();
    claim.seq = in.number();
    if (!claim.isFence() && claim.seq == 0) {
      claim.hold = content.holdAgain(claim.part);
    }
    return claim;
  }
}
