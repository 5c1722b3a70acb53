package tessera.board.machine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.MultiBoardStep;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A board's state as the decider of multi-board edits. An outcome is an entry in this board's order
 * before it is announced, and the first outcome for an edit is final. All of the edit's boards
 * therefore learn the same outcome.
 *
 * <p>A commit takes effect here only at a second entry that <em>ratifies</em> it. The survivor of
 * an accepted loss delivers entries that a majority may have overruled, but a ratification is sent
 * only after the decision was delivered, so it proves that none did. A voter's commit proves the
 * same, so a {@linkplain CommitRecord#earlyVote sole voter} may be told while the ratification is
 * under way.
 *
 * <p>This is replicated state: it changes only in the group's order.
 */
public final class DecisionTable {
  private final BoardContent content;
  private final TimestampQueue timestampQueue;
  private final DedupTable dedupTable;
  private final RedoneMove redoneMove;
  private final OrderedTable<EditId, CommitRecord> open =
      new OrderedTable<>() {
        @Override
        EditId keyOf(CommitRecord commitRecord) {
          return commitRecord.id();
        }
      };
  private long digest;

  DecisionTable(
      BoardContent content,
      TimestampQueue timestampQueue,
      DedupTable dedupTable,
      RedoneMove redoneMove) {
    this.content = content;
    this.timestampQueue = timestampQueue;
    this.dedupTable = dedupTable;
    this.redoneMove = redoneMove;
  }

  /** The edit's record, if it is committed and some board's {@code seq} is still missing. */
  public @Nullable CommitRecord find(EditId id) {
    return open.get(id);
  }

  /**
   * Like {@link #find}, for an attempt whose votes will be released because of the answer. Like
   * {@link DedupTable#recall}, it makes the outcome outlast every copy with this {@code at}.
   */
  @Nullable CommitRecord recall(EditId id, long atMillis) {
    CommitRecord known = find(id);
    if (known != null && atMillis > known.atMillis()) {
      known = known.withAt(atMillis);
      open.set(open.positionOf(id), known);
    }
    return known;
  }

  /** Returns whether the open record that has this name is a different edit's. */
  boolean hasCommittedOtherEdit(EditId id, long fingerprint) {
    CommitRecord commitRecord = find(id);
    return commitRecord != null && commitRecord.isOfOtherEdit(fingerprint);
  }

  /**
   * Returns whether this board has decided a different edit of that name. One that it has itself
   * refused for its name does not count, or it could end the edit that came first.
   */
  boolean hasDecidedOtherEdit(EditId id, long fingerprint) {
    if (find(id) != null) {
      return hasCommittedOtherEdit(id, fingerprint);
    }
    EditOutcome outcome = dedupTable.find(id);
    return outcome != null
        && outcome.isOfOtherEdit(fingerprint)
        && !BoardRefusals.saysReused(outcome.other());
  }

  /** Whether the commit may be announced. */
  public boolean isRatified(CommitRecord commitRecord) {
    PreparedEdit own = timestampQueue.find(commitRecord.ownVote(), commitRecord.id());
    return own == null || own.isCommitted();
  }

  int prefetchCell(int idHash) {
    return open.prefetchCell(idHash);
  }

  long digest() {
    return digest;
  }

  public int size() {
    return open.size();
  }

  public Collection<CommitRecord> all() {
    return open;
  }

  /**
   * Ends an edit whose name a different one has on one of its boards. If it has votes, they are
   * about to be released, so no other attempt that carries them may commit. Otherwise nothing is
   * recorded, since that would also end the other edit if this board has yet to decide it.
   */
  Answer refuseAsReused(BoardMessage.Decide decide) {
    BoardMessage.Edit edit = decide.own();
    if (!decide.votes().isEmpty()) {
      dedupTable.remember(
          edit.id(), edit.atMillis(), 0, EditOutcome.of(BoardRefusals.REUSED, edit.fingerprint()));
    }
    return BoardRefusals.REUSED;
  }

  /** Decides an edit that has no outcome yet. */
  Answer decide(BoardMessage.Decide decide, long position) {
    BoardMessage.Edit edit = decide.own();
    // A survivor resends what it could not send before a loss. The lost servers may have aborted
    // the edit meanwhile, and released these votes.
    if (!decide.lacksBeginning() && content.mayHaveJumpedSince(decide.beganAtSeq())) {
      return BoardRefusals.overtakenByLoss();
    }
    if (redoneMove.hasClosed(edit.id(), edit.atMillis())) {
      return RedoneMove.CLOSED;
    }
    Answer own = voteOn(decide, position);
    Answer.Rejected objection = decide.objection();
    Answer.Rejected overtaken = redoneMove.objectionTo(edit.id());
    if (overtaken != null) {
      objection = BoardRefusals.higherPriority(overtaken, objection);
    }
    if (own instanceof Answer.Voted voted) {
      if (objection == null) {
        return commit(decide, voted.timestamp());
      }
      timestampQueue.release(voted.timestamp(), edit.id());
    } else if (edit.isTentative() && timestampQueue.mayBeHeldInVain(own)) {
      return Answer.Verdict.WAIT;
    } else {
      var rejected = (Answer.Rejected) own;
      // A second attempt at an edit is held by its first, and not by the application.
      rejected =
          timestampQueue.contains(edit.id()) ? rejected : content.asLogged(rejected, edit, true);
      objection = BoardRefusals.higherPriority(rejected, objection);
    }
    if (objection.isWorthRetrying() && redoneMove.close(edit.id(), edit.atMillis())) {
      return RedoneMove.CLOSED;
    }
    Answer outcome = outcomeOf(edit.id(), objection);
    dedupTable.remember(
        edit.id(), edit.atMillis(), edit.settled(), EditOutcome.of(outcome, edit.fingerprint()));
    return outcome;
  }

  private Answer voteOn(BoardMessage.Decide decide, long position) {
    if (BoardRefusals.isOldVoteOfDeleted(decide.objection())) {
      return requireNonNull(decide.objection()); // Only an earlier release sends this.
    }
    return open.size() < TimestampQueue.MAX_OPEN
        ? timestampQueue.prepare(EditPart.of(decide, position), null, null)
        : BoardRefusals.aborted(content.name(), "too many multi-board edits are under way");
  }

  private static Answer outcomeOf(EditId id, Answer.Rejected objection) {
    if (BoardRefusals.saysSettled(objection)) {
      return DedupTable.settled(id);
    }
    // A voter can have applied an edit that has no outcome only if this board has lost its
    // decision.
    return objection.reason().equals(AppliedParts.APPLIED) ? BoardRefusals.partlyLost() : objection;
  }

  /**
   * Tells a voter what to do with its hold. A hold that the commit does not name was made by a late
   * duplicate of the ask or for another era, and applying it could apply the edit twice.
   */
  Answer.Verdict onRemind(MultiBoardStep.Remind remind) {
    CommitRecord commitRecord = recall(remind.id(), remind.atMillis());
    if (commitRecord == null) {
      abortUnlessDecided(remind);
    } else if (!isRatified(commitRecord)) {
      return Answer.Verdict.WAIT;
    } else if (commitRecord.names(remind)) {
      if (remind.seq() == 0) {
        return commitRecord.verdict();
      }
      record(commitRecord, remind.voter(), remind.seq());
    }
    return Answer.Verdict.RELEASE;
  }

  /** Whether an accepted loss has found this decision unratified, and its voter may have it. */
  public boolean dependsOnVoter(CommitRecord commitRecord) {
    return commitRecord.earlyVote() != null
        && timestampQueue.isFromBeforeJump(commitRecord.ownVote())
        && !isRatified(commitRecord);
  }

  /**
   * Commits this board's own part. A decision that an accepted loss found unratified stands only if
   * its voter has committed it. If no voter can have, it is dropped as if it had been among the
   * lost entries.
   */
  void ratify(PreparedEdit own, boolean hasVoterCommitted) {
    CommitRecord commitRecord = requireNonNull(find(own.part().id()));
    if (hasVoterCommitted || !timestampQueue.isFromBeforeJump(own.vote())) {
      timestampQueue.commit(own, commitRecord.timestamp(), commitRecord.eras());
    } else if (commitRecord.earlyVote() == null) {
      drop(own);
    }
  }

  /** Serves a revocation, as the edit's voter or as its decider. */
  Answer.Verdict onRevoke(MultiBoardStep.Revoke revoke) {
    PreparedEdit prepared = timestampQueue.find(revoke.vote(), revoke.id());
    if (prepared == null || !prepared.isMeantBy(revoke)) {
      return Answer.Verdict.RELEASE;
    } else if (prepared.isCommitted()) {
      return new Answer.Verdict(prepared.timestamp(), prepared.eras());
    } else if (prepared.awaitsRatification()) {
      drop(prepared);
    } else {
      timestampQueue.release(revoke.vote(), revoke.id());
    }
    return Answer.Verdict.RELEASE;
  }

  private void drop(PreparedEdit own) {
    remove(requireNonNull(find(own.part().id())));
    timestampQueue.release(own.vote(), own.part().id());
  }

  /** This board has applied its own part of an edit that it decided. */
  void onApplied(EditId id, long seq) {
    record(requireNonNull(find(id)), content.name(), seq);
  }

  void renumber(Renumbering renumbering) {
    open.forEach(commitRecord -> renumbering.applyTo(commitRecord.seqs()));
  }

  void write(Encoder out) {
    List<CommitRecord> byId =
        all().stream().sorted(Comparator.comparing(CommitRecord::id)).toList();
    out.list(byId, CommitRecord::write);
  }

  void read(Decoder in, long format) {
    in.list(from -> CommitRecord.read(from, format)).forEach(this::add);
  }

  private void add(CommitRecord commitRecord) {
    open.insert(commitRecord);
    digest += commitRecord.digest();
  }

  private void remove(CommitRecord commitRecord) {
    open.delete(commitRecord.id());
    digest -= commitRecord.digest();
  }

  private Answer commit(BoardMessage.Decide decide, long ownVote) {
    BoardMessage.Edit edit = decide.own();
    var votes = new ArrayList<>(decide.votes());
    votes.add(0, new Vote(content.name(), ownVote));
    var commitRecord =
        new CommitRecord(
            edit.id(),
            edit.fingerprint(),
            edit.atMillis(),
            edit.settled(),
            votes,
            decide.eras(),
            new TreeMap<>());
    add(commitRecord);
    if (decide.lacksBeginning()) {
      timestampQueue.commit(
          requireNonNull(timestampQueue.find(ownVote, edit.id())), commitRecord.timestamp(), null);
    }
    return commitRecord.verdict();
  }

  /**
   * Records an abort unless the edit has an outcome. The voter is about to release its hold, so no
   * attempt that carries its vote may ever commit. On a sealed board no attempt can commit anyway.
   */
  private void abortUnlessDecided(MultiBoardStep.Remind remind) {
    if (remind.seq() == 0
        && !timestampQueue.isSealed()
        && !redoneMove.close(remind.id(), remind.atMillis())
        && dedupTable.recall(
                remind.id(),
                remind.fingerprint(),
                remind.atMillis(),
                Timestamps.NONE,
                content.name())
            == null) {
      Answer aborted =
          BoardRefusals.aborted(
              content.name(), "the server that was deciding it failed or was too slow");
      dedupTable.remember(
          remind.id(), remind.atMillis(), 0, EditOutcome.of(aborted, remind.fingerprint()));
    }
  }

  private void record(CommitRecord commitRecord, String board, long seq) {
    // A voter also lacks a part that it has released, but then its seq was recorded earlier.
    if (seq != MultiBoardStep.NO_SEQ || !commitRecord.seqs().containsKey(board)) {
      commitRecord.seqs().put(board, seq);
    }
    if (commitRecord.isComplete()) {
      remove(commitRecord);
      dedupTable.remember(
          commitRecord.id(),
          commitRecord.atMillis(),
          commitRecord.settled(),
          EditOutcome.of(
              commitRecord.seqs().containsValue(MultiBoardStep.NO_SEQ)
                  ? BoardRefusals.partlyLost()
                  : new Answer.Confirmed(commitRecord.seqs()),
              commitRecord.fingerprint()));
    }
  }
}
