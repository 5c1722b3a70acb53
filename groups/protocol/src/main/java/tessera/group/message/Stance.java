package tessera.group.message;

import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.group.api.Departure;
import tessera.group.api.Roster;

/**
 * What a replica says to a rival chain, while the two find out whether only the earlier choice has
 * edits of its own, or to its own peers about such a chain. It travels in a {@link
 * MembershipBatch}.
 *
 * @param later the roster of the chain that an operator chose last
 * @param earlier the roster of the chain that contests it, or is outranked by it
 * @param departure where a contesting chain that was forced has left the past that the two share
 */
public record Stance(Kind kind, Roster later, Roster earlier, Departure departure)
    implements GroupMessage {
  static final int TAG = 24;

  /** The first comes from the earlier chain. A concession or {@code INSISTS} answers it. */
  public enum Kind {
    /** The sender's chain is at work, and has edits that the later one lacks. */
    CONTESTS,
    /** The sender has no edit that the earlier chain lacks, and takes none for a while. */
    CONCEDES,
    /** The sender's chain has edits of its own. */
    INSISTS,
    /** A copy of the later chain has been heard from, so the earlier one must serve nobody. */
    OUTRANKED,
    /** Like {@code CONCEDES}, but the sender has finished work that involves other groups. */
    CONCEDES_IF_DECIDED
  }

  public Stance(Kind kind, Roster later, Roster earlier) {
    this(kind, later, earlier, Departure.UNKNOWN);
  }

  static Stance read(Decoder in) {
    return new Stance(
        in.choice(Kind.values()),
        Roster.read(in),
        Roster.read(in),
        new Departure(in.number(), in.number()));
  }

  @Override
  public void write(Encoder out) {
    later.write(out.number(TAG).choice(kind));
    earlier.write(out);
    out.number(departure.progress()).number(departure.view());
  }
}
