package tessera.board.machine;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.EventCodec;
import tessera.api.Redo;
import tessera.app.StateHash;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;

/**
 * Where a board's era left the one before. A board has this for as long as it has applied nothing
 * but redone edits of that era, and has rejected nothing, so that it can still redo the next.
 *
 * <p>It changes only in the group's order, but no delivery depends on it. So it is not in the
 * digest, and a replica may lack it.
 */
public final class ForkPoint {
  /** The versions up to this one were not renewed. */
  private final long keptVersion;

  /** The board's {@code seq} before its jump. */
  private final long forkSeq;

  /** The board's {@code seq} after its jump. */
  private final long eraSeq;

  /** The hash at the fork, or null if the former era certainly has the same edits up to there. */
  private @Nullable StateHash doubtedHash;

  private long redone;
  private boolean leavesHalves;
  private Event.@Nullable Edit nextMove;

  /** The {@linkplain #markOf marks} of the edits that each copy has, and cannot prove safe. */
  private final Map<ServerId, List<Long>> witnessed = new TreeMap<>();

  ForkPoint(long keptVersion, long forkSeq, long eraSeq, @Nullable StateHash doubtedHash) {
    this.keptVersion = keptVersion;
    this.forkSeq = forkSeq;
    this.eraSeq = eraSeq;
    this.doubtedHash = doubtedHash;
  }

  public long eraSeq() {
    return eraSeq;
  }

  /** Returns the former era's {@code seq} up to which the board has that era's edits. */
  public long reachedSeq() {
    return forkSeq + redone;
  }

  public @Nullable StateHash doubtedHash() {
    return doubtedHash;
  }

  /** Returns this board's part of the next edit, if that is known to be a safe move. */
  public Event.@Nullable Edit nextMove() {
    return nextMove;
  }

  public boolean awaits(EditId move) {
    return nextMove != null && nextMove.id().equals(move);
  }

  /** Whether an operator was shown a move that this board lacks, and may have undone it. */
  public boolean leavesHalves() {
    return leavesHalves;
  }

  void leaveHalves() {
    leavesHalves = true;
  }

  public boolean keepsVersion(long version) {
    return version <= keptVersion;
  }

  /** Replaces the former era's versions with those that the same items have in this one. */
  public byte[] translate(byte[] opsJson) {
    return RelativeVersions.replaceAbsolute(
        opsJson, it -> keepsVersion(it) ? it : eraSeq + Math.max(0, it - forkSeq));
  }

  /** Identifies an edit of the former era among the members of one roster. */
  public static long markOf(Event.Edit edit, Redo.Witness witness) {
    return Digests.of(witness.epoch(), edit.view(), Digests.of(edit.id()))
        + BoardContent.digest(edit.seq(), edit.hash());
  }

  /**
   * Whether a majority has logged the edit, if this witness has. Nothing else can then have been
   * safe in its place, so nobody was told that it is rejected.
   */
  public boolean isLoggedByMajority(Event.Edit edit, Redo.Witness witness) {
    Long mark = markOf(edit, witness);
    long others =
        witnessed.entrySet().stream()
            .filter(it -> !it.getKey().equals(witness.server()) && it.getValue().contains(mark))
            .count();
    return others + 1 >= witness.majority();
  }

  public boolean knows(BoardMessage.Testimony testimony) {
    return witnessed.getOrDefault(testimony.server(), List.of()).containsAll(testimony.marks());
  }

  void note(BoardMessage.Testimony testimony) {
    witnessed.put(testimony.server(), testimony.marks());
  }

  void await(Event.Edit move) {
    nextMove = move;
  }

  void onRedone() {
    redone++;
    nextMove = null;
    doubtedHash = null;
  }

  /** Whether redone edits account for the board's having this {@code seq}. */
  boolean explains(long seq) {
    return seq == eraSeq + redone;
  }

  void write(Encoder out) {
    out.number(keptVersion).number(forkSeq).number(eraSeq).flag(doubtedHash != null);
    if (doubtedHash != null) {
      EventCodec.writeHash(doubtedHash, out);
    }
    out.number(redone).flag(leavesHalves).flag(nextMove != null);
    if (nextMove != null) {
      EventCodec.writeEdit(nextMove, out);
    }
    out.list(
        witnessed.entrySet(),
        (it, to) -> new BoardMessage.Testimony(it.getKey(), it.getValue()).write(to));
  }

  static ForkPoint read(Decoder in) {
    var fork =
        new ForkPoint(
            in.number(), in.number(), in.number(), in.flag() ? EventCodec.readHash(in) : null);
    fork.redone = in.number();
    fork.leavesHalves = in.flag();
    fork.nextMove = in.flag() ? EventCodec.readEdit(in) : null;
    in.list(BoardMessage.Testimony::read).forEach(fork::note);
    return fork;
  }
}
