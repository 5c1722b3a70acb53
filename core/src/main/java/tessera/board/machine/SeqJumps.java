package tessera.board.machine;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.migration.OldSnapshots;

/**
 * The gaps in a board's {@code seq}: one before a first {@code seq} above 0, and those that
 * accepted losses have left. A number within a gap may have been given to an edit that the board
 * lacks. The history stores its records without the gaps.
 *
 * <p>This is replicated state: it changes only in the group's order.
 */
public final class SeqJumps {
  /** The board went from {@code keptSeq} to {@code nextSeq} without an edit. */
  private record Jump(long keptSeq, long nextSeq) {}

  /** Oldest first. Nearly all boards share the empty list, which is thus in the CPU cache. */
  private List<Jump> jumps = List.of();

  /** Forgets the gaps of an uploaded history that cannot be that of its board. */
  public void clear() {
    jumps = List.of();
  }

  public void add(long keptSeq, long nextSeq) {
    jumps = Stream.concat(jumps.stream(), Stream.of(new Jump(keptSeq, nextSeq))).toList();
  }

  /** Returns the gaps so far, for another thread. */
  public SeqJumps copy() {
    var copy = new SeqJumps();
    copy.jumps = jumps;
    return copy;
  }

  int count() {
    return jumps.size();
  }

  /** Returns the {@code seq} at which the last gap ends, or 0. */
  public long lastEnd() {
    return jumps.isEmpty() ? 0 : jumps.get(jumps.size() - 1).nextSeq();
  }

  /** Returns the number that an edit would have without the gaps. */
  public long ordinalOf(long seq) {
    return seq - skippedUpTo(seq);
  }

  /** Returns the {@code seq} of the edit with this {@linkplain #ordinalOf ordinal}. */
  public long seqOf(long ordinal) {
    long seq = ordinal;
    for (Jump jump : jumps) {
      seq += jump.keptSeq() < seq ? jump.nextSeq() - jump.keptSeq() : 0;
    }
    return seq;
  }

  public boolean hasOneAfter(long seq) {
    return !jumps.isEmpty() && seq < jumps.get(jumps.size() - 1).nextSeq();
  }

  public boolean isInGap(long seq) {
    return lastSeqUpTo(seq) != seq;
  }

  /** Returns this number or, if it is within a gap, the {@code seq} at which the gap begins. */
  public long lastSeqUpTo(long seq) {
    return jumps.stream()
        .filter(jump -> jump.keptSeq() < seq && seq < jump.nextSeq())
        .mapToLong(Jump::keptSeq)
        .findFirst()
        .orElse(seq);
  }

  /** Returns the last {@code seq} that the board had before it applied the edit after this one. */
  public long skipGapsAfter(long seq) {
    long reached = seq;
    for (Jump jump : jumps) {
      reached = jump.keptSeq() == reached ? jump.nextSeq() : reached;
    }
    return reached;
  }

  /**
   * Works like {@link #skipGapsAfter}, but also passes the edits that a loss has renumbered, whose
   * hashes and versions are those of their former numbers. They lie between the loss's gap and a
   * step of one.
   */
  public long skipRenumberedAfter(long seq) {
    long reached = skipGapsAfter(seq);
    for (int i = 1; i < jumps.size(); i++) {
      Jump step = jumps.get(i);
      if (step.nextSeq() == step.keptSeq() + 1
          && jumps.get(i - 1).nextSeq() <= reached
          && reached <= step.keptSeq()) {
        reached = skipGapsAfter(step.nextSeq());
      }
    }
    return reached;
  }

  /** Returns the {@code seq} at which the next gap begins, or the highest number if none does. */
  public long nextGapFrom(long seq) {
    return jumps.stream()
        .mapToLong(Jump::keptSeq)
        .filter(kept -> kept >= seq)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Returns the last ordinal before the gap that followed when the board had skipped so many
   * numbers, if there was such a time and such a gap.
   */
  public OptionalLong ordinalOfNextGap(long skipped) {
    return jumps.stream()
        .filter(jump -> skippedUpTo(jump.keptSeq()) == skipped)
        .mapToLong(jump -> jump.keptSeq() - skipped)
        .min();
  }

  /** Returns how many numbers the board has skipped up to this {@code seq}. */
  public long skippedUpTo(long seq) {
    long skipped = 0;
    for (int i = 0; i < jumps.size() && jumps.get(i).nextSeq() <= seq; i++) {
      skipped += jumps.get(i).nextSeq() - jumps.get(i).keptSeq();
    }
    return skipped;
  }

  public void write(Encoder out) {
    out.list(jumps, (jump, to) -> to.number(jump.keptSeq()).number(jump.nextSeq()));
  }

  public void restore(Decoder in, long format) {
    jumps =
        OldSnapshots.lacksJumps(format)
            ? List.of()
            : List.copyOf(in.list(from -> readJump(from, format)));
  }

  private static Jump readJump(Decoder in, long format) {
    var jump = new Jump(in.number(), in.number());
    OldSnapshots.skipView(in, format);
    return jump;
  }
}
