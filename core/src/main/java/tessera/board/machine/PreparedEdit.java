package tessera.board.machine;

import static tessera.base.Invariants.invariant;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.api.EditId;
import tessera.api.Eras;
import tessera.api.Event;
import tessera.api.Fingerprint;
import tessera.api.MultiBoardStep;
import tessera.app.Hold;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.migration.OldSnapshots;

/**
 * A multi-board edit or read as prepared on one board, from the board's vote until it may be
 * forgotten.
 */
public final class PreparedEdit {
  /**
   * The decider to which reminders go. A fence has none, nor has the decider's own part.
   *
   * @param view the decider's view when it asked
   * @param fingerprint that of the whole edit
   */
  public record Decider(String board, long view, long atMillis, long fingerprint) {
    static Decider read(Decoder in, long format) {
      return new Decider(
          in.string(), in.number(), in.number(), OldSnapshots.fingerprint(in, format));
    }

    void write(Encoder out) {
      out.string(board).number(view).number(atMillis).fixed64(fingerprint);
    }
  }

  /**
   * Skeen's order. An undecided edit is sorted by its vote, which is the lowest timestamp that it
   * can get.
   */
  static final Comparator<PreparedEdit> IN_TURN =
      (one, other) -> {
        int order =
            Long.compare(Math.max(one.vote, one.timestamp), Math.max(other.vote, other.timestamp));
        order = order != 0 ? order : one.id.compareTo(other.id);
        return order != 0 ? order : Long.compare(one.vote, other.vote);
      };

  /** These are not empty, since that marks a fence. */
  private static final byte[] NO_OPERATIONS = {'[', ']'};

  private final long vote;
  private final EditId id;
  private final @Nullable Decider decider;
  private EditPart part;
  private long partDigest;
  private @Nullable Hold hold;

  /**
   * The eras of this board and of the decider when the hold was made, and those of all the edit's
   * boards once it is committed. It is null for a fence, and as long as only steps of disk format
   * 10 or earlier have named the edit.
   */
  private @Nullable Eras eras;

  private long timestamp;
  private long seq;

  /** An entry without a hold is the fence of a read. */
  PreparedEdit(
      long vote,
      EditPart part,
      @Nullable Decider decider,
      @Nullable Eras eras,
      @Nullable Hold hold) {
    this.vote = vote;
    this.id = part.id();
    this.part = part;
    this.partDigest = digestOf(part);
    this.decider = decider;
    this.eras = eras;
    this.hold = hold;
  }

  static EditPart fencePart(EditId id) {
    return new EditPart(id, new byte[0], List.of(), 0);
  }

  public long vote() {
    return vote;
  }

  EditId id() {
    return id;
  }

  public EditPart part() {
    return part;
  }

  public @Nullable Decider decider() {
    return decider;
  }

  public Eras eras() {
    return Eras.orFirst(eras);
  }

  /** It is unknown for the decider's own part, whose {@link CommitRecord} has it. */
  long fingerprint() {
    return decider == null ? Fingerprint.NONE : decider.fingerprint();
  }

  /** Whether its decision named eras. All of the edit's boards then count it. */
  boolean isCounted() {
    return eras != null;
  }

  /**
   * Whether a commit or a release with this entry's vote is meant for it, and not for another
   * era's.
   */
  public boolean isMeantBy(MultiBoardStep step) {
    return decider == null
        || eras().agreesWith(Eras.orFirst(step.eras()), step.board(), decider.board());
  }

  public boolean isFence() {
    return part.opsJson().length == 0;
  }

  public Event.Held toHeld() {
    return new Event.Held(part.id(), part.opsJson());
  }

  public boolean isCommitted() {
    return timestamp != 0;
  }

  /** Whether this is the decider's own part, and its decision has yet to be ratified. */
  public boolean awaitsRatification() {
    return decider == null && !isFence() && !isCommitted();
  }

  long timestamp() {
    return timestamp;
  }

  /** The {@code seq} at which it was applied, or 0. */
  public long seq() {
    return seq;
  }

  void renumber(Renumbering renumbering) {
    seq = renumbering.of(seq);
  }

  long digest() {
    return Digests.of(vote, timestamp, partDigest) + Digests.of(eras()) + fingerprint();
  }

  private static long digestOf(EditPart part) {
    return Digests.streamOf(part.id()).putBytes(part.opsJson()).getAsLong();
  }

  /**
   * Frees the operations of a part that is applied. Up to disk format 10 they stayed, and counted
   * in the hash.
   */
  void dropOperations() {
    if (isCounted()) {
      part = new EditPart(part.id(), NO_OPERATIONS, part.with(), part.position());
      partDigest = digestOf(part);
    }
  }

  void commit(long finalTimestamp, @Nullable Eras ofAllBoards) {
    invariant(finalTimestamp >= vote, "an edit's timestamp is the highest of its votes");
    timestamp = finalTimestamp;
    eras = ofAllBoards;
  }

  /**
   * Returns false if the application fails to apply the part. A sealed board skips the part
   * instead, or its deletion would never finish.
   */
  boolean applyTo(BoardContent content, boolean isSealed) {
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

  void holdAgainIn(BoardContent content) {
    hold = content.holdAgain(part);
  }

  void releaseFrom(BoardContent content) {
    if (hold != null) {
      content.release(hold);
      hold = null;
    }
  }

  void write(Encoder out) {
    part.write(out.number(vote));
    out.flag(decider != null);
    if (decider != null) {
      decider.write(out);
    }
    Eras.writeOptional(eras, out);
    out.number(timestamp).number(seq);
  }

  /**
   * Reads an entry and re-acquires its hold. Holds are not in the application's snapshot, since an
   * app must grant the same holds again.
   */
  static PreparedEdit read(Decoder in, long format, BoardContent content) {
    var prepared =
        new PreparedEdit(
            in.number(),
            EditPart.read(in),
            in.flag() ? Decider.read(in, format) : null,
            OldSnapshots.eras(in, format),
            null);
    prepared.timestamp = in.number();
    prepared.seq = in.number();
    if (!prepared.isFence() && prepared.seq == 0) {
      prepared.holdAgainIn(content);
    }
    return prepared;
  }
}
