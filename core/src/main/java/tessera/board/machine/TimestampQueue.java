package tessera.board.machine;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Eras;
import tessera.api.Fingerprint;
import tessera.api.MultiBoardStep;
import tessera.app.Hold;
import tessera.app.HoldAttempt;
import tessera.app.Rejection;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Formats;
import tessera.base.MalformedException;
import tessera.migration.OldSnapshots;

/**
 * One board's queue in Skeen's algorithm (promise 4). The board votes with the next timestamp of
 * its logical clock, an edit's final timestamp is the highest of its votes, and every board applies
 * edits in timestamp order. This is a single order over all boards, so it has no cycle.
 *
 * <p>This is replicated state: it changes only in the group's order.
 */
public final class TimestampQueue {
  /**
   * With this many open entries, the board votes no. Only a board that is in doubt for a long time
   * gets near it.
   */
  static final int MAX_OPEN = 8_192;

  /**
   * The limit on the size of their operations, which every snapshot and every read's answer must
   * carry.
   */
  static final int MAX_OPEN_BYTES = 16 << 20;

  private final BoardContent content;
  private final Consumer<PreparedEdit> onTurn;

  /** All entries, in the order of their votes. Most are applied, and only await their release. */
  private final OrderedTable<EditId, PreparedEdit> byId =
      new OrderedTable<>() {
        @Override
        EditId keyOf(PreparedEdit prepared) {
          return prepared.id();
        }
      };

  /**
   * It is null while it would be empty. Lists that lived as long as the board would cost each move
   * cache misses, and work for the garbage collector.
   */
  private @Nullable WaitingEdits waiting;

  private long clock;
  private long clockAtJump;
  private int openBytes;
  private long entriesDigest;
  private boolean isSealed;

  /** It repeats the board's marks, which a snapshot and the digest cover. */
  private boolean isDeleted;

  /** The listener is called as each entry is applied, before the next one is. */
  TimestampQueue(BoardContent content, Consumer<PreparedEdit> onTurn) {
    this.content = content;
    this.onTurn = onTurn;
  }

  /**
   * Returns the logical clock. Every vote so far is at most this, and every later vote is above it.
   */
  public long clock() {
    return clock;
  }

  int prefetchCell(int idHash) {
    return byId.prefetchCell(idHash);
  }

  long digest() {
    return Digests.of(clock, isSealed ? 1 : 0, entriesDigest);
  }

  public boolean isEmpty() {
    return byId.isEmpty();
  }

  /** Whether some entry has yet to be applied or dropped. */
  public boolean hasWaiting() {
    return waiting != null;
  }

  public int size() {
    return byId.size();
  }

  /** Returns the size of the open entries' operations. */
  public int openBytes() {
    return openBytes;
  }

  /** From now on the board votes no. */
  void seal() {
    isSealed = true;
    applyInTurn();
  }

  public boolean isSealed() {
    return isSealed;
  }

  /** A deleted board votes no, and finishes the parts that it holds. */
  void setDeleted(boolean is) {
    isDeleted = is;
  }

  boolean isDeleted() {
    return isDeleted;
  }

  /** Oldest first. */
  public Collection<PreparedEdit> all() {
    return byId;
  }

  /** Returns the entry with this vote, unless it is another edit's. An old log gives no id. */
  public @Nullable PreparedEdit find(long vote, @Nullable EditId id) {
    PreparedEdit prepared =
        id != null
            ? byId.get(id)
            : all().stream().filter(each -> each.vote() == vote).findFirst().orElse(null);
    return prepared != null && prepared.vote() == vote ? prepared : null;
  }

  /** Whether the release frees no hold, no operations, and no place that is needed soon. */
  public boolean canWaitFor(MultiBoardStep.Release release) {
    PreparedEdit prepared = find(release.vote(), release.id());
    return prepared != null
        && prepared.seq() != 0
        && prepared.isCounted()
        && !isSealed
        && size() < MAX_OPEN / 2;
  }

  boolean contains(EditId id) {
    return byId.get(id) != null;
  }

  /** Returns whether the entry that has this name is a different edit's. */
  boolean knowsOtherEdit(EditId id, long fingerprint) {
    PreparedEdit prepared = byId.get(id);
    return prepared != null && Fingerprint.differ(prepared.fingerprint(), fingerprint);
  }

  /** Returns the {@code seq} of a part that is applied and not yet released, and otherwise 0. */
  long seqOf(EditId id) {
    PreparedEdit prepared = byId.get(id);
    return prepared == null ? 0 : prepared.seq();
  }

  void renumber(Renumbering renumbering) {
    all().forEach(prepared -> prepared.renumber(renumbering));
  }

  boolean isCommitted(EditId id) {
    PreparedEdit prepared = byId.get(id);
    return prepared != null && prepared.isCommitted();
  }

  /**
   * The edits that hold something here, oldest first. One that is just being applied is left out.
   */
  public Stream<PreparedEdit> pending() {
    return byVote().stream().filter(prepared -> !prepared.isFence() && prepared.seq() == 0);
  }

  private List<PreparedEdit> byVote() {
    return waiting == null ? List.of() : waiting.byVote();
  }

  void onJump() {
    clockAtJump = clock;
  }

  /** Whether the vote was given before {@code seq} last jumped. */
  boolean isFromBeforeJump(long vote) {
    return vote <= clockAtJump;
  }

  /** The parts that this board has voted for, and whose outcome it has not heard, newest first. */
  public Stream<PreparedEdit> undecided() {
    List<PreparedEdit> byVote = byVote();
    return IntStream.range(0, byVote.size())
        .mapToObj(i -> byVote.get(byVote.size() - 1 - i))
        .filter(prepared -> prepared.decider() != null && !prepared.isCommitted());
  }

  /**
   * Returns whether this is a rejection as held, by what may be the hold of an edit that is over.
   */
  public boolean mayBeHeldInVain(Answer answer) {
    return answer instanceof Answer.Rejected rejected
        && rejected.reason().equals(Rejection.HELD)
        && undecided().findAny().isPresent();
  }

  Answer onAsk(MultiBoardStep.Ask ask, long position, long era) {
    EditPart part = EditPart.of(ask, position);
    PreparedEdit earlier = byId.get(ask.id());
    if (earlier != null && isSameAsk(earlier, part, ask)) {
      return voteOf(earlier);
    }
    Eras asker = ask.eras();
    return prepare(
        part,
        new PreparedEdit.Decider(
            ask.boards().get(0), ask.deciderView(), ask.atMillis(), ask.fingerprint()),
        asker == null ? null : asker.with(ask.board(), era));
  }

  /**
   * Compares {@code at} too, because an attempt with a different one may outlive the outcome that
   * releases this hold. A later era of the decider must not take the hold over, since the earlier
   * one may have committed it at another timestamp. A resend may spell its part differently.
   */
  private static boolean isSameAsk(PreparedEdit prepared, EditPart part, MultiBoardStep.Ask ask) {
    PreparedEdit.Decider decider = prepared.decider();
    return decider != null
        && decider.atMillis() == ask.atMillis()
        && prepared.eras().of(decider.board()) == Eras.orFirst(ask.eras()).of(decider.board())
        && prepared.part().with().equals(part.with())
        && (Arrays.equals(prepared.part().opsJson(), part.opsJson())
            || (ask.fingerprint() != Fingerprint.NONE
                && ask.fingerprint() == decider.fingerprint()));
  }

  /** Holds a part and votes yes, or returns a rejection. */
  Answer prepare(EditPart part, PreparedEdit.@Nullable Decider decider, @Nullable Eras eras) {
    if (contains(part.id())) {
      return content.toAnswer(
          new Rejection(Rejection.HELD, "another attempt at this edit is under way"));
    }
    if (isSealed || isDeleted) {
      return objectionOfDeleted(decider == null);
    }
    if (size() >= MAX_OPEN || openBytes + part.opsJson().length > MAX_OPEN_BYTES) {
      return BoardRefusals.aborted(content.name(), "too many multi-board edits are under way");
    }
    HoldAttempt attempt = content.hold(part);
    return attempt instanceof Hold hold
        ? vote(new PreparedEdit(++clock, part, decider, eras, hold))
        : content.toAnswer((Rejection) attempt);
  }

  /**
   * A decider must record an outcome. Its votes are about to be released, and a copy that carries
   * them could otherwise commit once the board is back.
   */
  private Answer objectionOfDeleted(boolean isDecider) {
    String board = content.name();
    if (content.format() >= Formats.NAMED_OBSTACLES) {
      Obstacle obstacle = isSealed ? Obstacle.SEALED : Obstacle.DELETED;
      return isDecider
          ? obstacle.outcome(board, content.seq())
          : obstacle.vote(board, content.seq());
    } else if (isSealed) {
      return BoardRefusals.aborted(board, "board " + board + " is being deleted");
    }
    return isDecider
        ? BoardRefusals.aborted(
            board, "board " + board + " was deleted, and the others released their holds")
        : BoardRefusals.oldVoteOfDeleted(board);
  }

  Answer onFence(EditId id) {
    PreparedEdit earlier = byId.get(id);
    if (earlier != null) {
      return voteOf(earlier);
    }
    if (isSealed) {
      return BoardRefusals.sealed();
    }
    return size() >= MAX_OPEN
        ? BoardRefusals.overloaded("too many multi-board edits and reads are under way")
        : vote(new PreparedEdit(++clock, PreparedEdit.fencePart(id), null, null, null));
  }

  /**
   * Sets an entry's final timestamp. Advancing the clock orders every later vote, and so every
   * later edit, after this one.
   */
  void commit(PreparedEdit prepared, long timestamp, @Nullable Eras eras) {
    if (waiting != null && !prepared.isCommitted()) {
      waiting.remove(prepared);
      entriesDigest -= prepared.digest();
      prepared.commit(timestamp, eras);
      entriesDigest += prepared.digest();
      waiting.add(prepared);
      clock = Math.max(clock, timestamp);
      applyInTurn();
    }
  }

  /**
   * Drops an entry that is undecided or already applied. One that is committed but not yet applied
   * cannot be dropped.
   */
  void release(long vote, @Nullable EditId id) {
    PreparedEdit prepared = find(vote, id);
    if (prepared != null && (!prepared.isCommitted() || prepared.seq() != 0)) {
      prepared.releaseFrom(content);
      forget(prepared);
      applyInTurn();
    }
  }

  void write(Encoder out) {
    out.number(clock).flag(isSealed).list(all(), PreparedEdit::write);
    out.number(clockAtJump);
  }

  void read(Decoder in, long format) {
    clock = in.number();
    isSealed = in.flag();
    in.list(from -> PreparedEdit.read(from, format, content)).forEach(this::restore);
    if (!OldSnapshots.lacksJumps(format)) {
      clockAtJump = in.number();
    }
    OldSnapshots.skipSharedEdits(in, format);
  }

  private void restore(PreparedEdit prepared) {

    if (contains(prepared.id())
        || prepared.vote() > clock
        || (waiting != null && waiting.hasVoteOf(prepared))) {
      throw new MalformedException("an edit is prepared twice, or its vote is not its own");
    }
    add(prepared);
  }

  private Answer vote(PreparedEdit prepared) {
    add(prepared);
    return voteOf(prepared);
  }

  private Answer voteOf(PreparedEdit prepared) {
    return new Answer.Voted(prepared.vote(), prepared.eras().of(content.name()));
  }

  private void add(PreparedEdit prepared) {
    byId.insert(prepared);
    count(prepared, 1);
    if (prepared.seq() == 0) {
      if (waiting == null) {
        waiting = new WaitingEdits();
      }
      waiting.add(prepared);
    }
  }

  /**
   * Returns whether the application has failed to apply a part that is due. This is valid only
   * between messages. The part keeps its place in the queue, so the edit is not confirmed, and no
   * default read shows this board without it.
   */
  public boolean isStuck() {
    return nextDue() != null;
  }

  private @Nullable PreparedEdit nextDue() {
    PreparedEdit first = waiting == null ? null : waiting.inTurn().get(0);
    return first != null && first.isCommitted() ? first : null;
  }

  /**
   * Applies the entries that are due. If the board is stuck, this is retried after any change of
   * its state.
   */
  void applyInTurn() {
    for (PreparedEdit prepared = nextDue(); prepared != null; prepared = nextDue()) {
      if (!prepared.applyTo(content, isSealed)) {
        return;
      }
      // Any other entry stays, to resend its seq until the decider has recorded it.
      if (prepared.decider() == null) {
        forget(prepared);
      } else {
        withdraw(prepared);
        prepared.dropOperations();
        count(prepared, 1);
      }
      onTurn.accept(prepared);
    }
  }

  private void forget(PreparedEdit prepared) {
    byId.delete(prepared.id());
    withdraw(prepared);
  }

  private void withdraw(PreparedEdit prepared) {
    if (waiting != null) {
      waiting.remove(prepared);
      if (waiting.byVote().isEmpty()) {
        waiting = null;
      }
    }
    count(prepared, -1);
  }

  private void count(PreparedEdit prepared, int sign) {
    entriesDigest += sign * prepared.digest();
    openBytes += sign * prepared.part().opsJson().length;
  }
}
