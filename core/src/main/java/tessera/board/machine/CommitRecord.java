package tessera.board.machine;

import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Eras;
import tessera.api.Fingerprint;
import tessera.api.MultiBoardStep;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.migration.OldSnapshots;

/**
 * A decider's record of an edit that it has committed. It is kept until every board has reported
 * its {@code seq}.
 *
 * @param atMillis the latest {@code at} of any attempt at the edit
 * @param votes every board's vote, the decider's own first
 * @param eras those in which the boards voted, or null for a decision of disk format 10 or earlier
 * @param seqs the sequence numbers reported so far
 */
public record CommitRecord(
    EditId id,
    long fingerprint,
    long atMillis,
    long settled,
    List<Vote> votes,
    @Nullable Eras eras,
    TreeMap<String, Long> seqs) {
  public long timestamp() {
    long highest = 0;
    for (Vote vote : votes) {
      highest = Math.max(highest, vote.timestamp());
    }
    return highest;
  }

  public long ownVote() {
    return votes.get(0).timestamp();
  }

  /**
   * Returns the vote of the one board that may hear of this commit before it is ratified, if there
   * is such a board. Two voters may not, since no single step could then take the commit back from
   * both.
   */
  public @Nullable Vote earlyVote() {
    return eras != null && votes.size() == 2 ? votes.get(1) : null;
  }

  public MultiBoardStep.Revoke revocationOf(Vote vote) {
    return new MultiBoardStep.Revoke(vote.board(), id, vote.timestamp(), Eras.orFirst(eras));
  }

  /** Whether this commit rests on that hold. */
  public boolean names(Vote vote, Eras ofHold) {
    return votes.contains(vote) && Eras.orFirst(eras).agreesWith(ofHold, vote.board(), decider());
  }

  public boolean names(MultiBoardStep.Remind remind) {
    return names(new Vote(remind.voter(), remind.vote()), remind.eras());
  }

  private String decider() {
    return votes.get(0).board();
  }

  public Answer.Verdict verdict() {
    return new Answer.Verdict(timestamp(), eras);
  }

  /** Returns whether an attempt with this record's name and that content is a different edit. */
  public boolean isOfOtherEdit(long attemptsFingerprint) {
    return Fingerprint.differ(fingerprint, attemptsFingerprint);
  }

  public MultiBoardStep.Commit commitOf(Vote vote) {
    return new MultiBoardStep.Commit(
        vote.board(), id, vote.timestamp(), timestamp(), eras, fingerprint);
  }

  /** Returns the step by which the decider records a voter's {@code seq}. */
  public MultiBoardStep.Remind receiptOf(Vote vote, long seq) {
    return new MultiBoardStep.Remind(
        decider(),
        id,
        atMillis,
        vote.board(),
        vote.timestamp(),
        seq,
        0,
        Eras.orFirst(eras),
        fingerprint);
  }

  /** Returns a hash of what was decided. */
  long digest() {
    var stream = Digests.streamOf(id);
    for (Vote vote : votes) {
      stream.putString(vote.board()).putLong(vote.timestamp());
    }
    return stream.getAsLong() + Digests.of(Eras.orFirst(eras)) + fingerprint;
  }

  boolean isComplete() {
    return seqs.size() == votes.size();
  }

  CommitRecord withAt(long attemptMillis) {
    return new CommitRecord(id, fingerprint, attemptMillis, settled, votes, eras, seqs);
  }

  static CommitRecord read(Decoder in, long format) {
    var commitRecord =
        new CommitRecord(
            EditId.read(in),
            OldSnapshots.fingerprint(in, format),
            in.number(),
            in.number(),
            in.list(Vote::read),
            OldSnapshots.eras(in, format),
            new TreeMap<>());
    for (int left = in.int31(); left > 0; left--) {
      commitRecord.seqs.put(in.string(), in.number());
    }
    return commitRecord;
  }

  void write(Encoder out) {
    id.write(out);
    out.fixed64(fingerprint).number(atMillis).number(settled).list(votes, Vote::write);
    Eras.writeOptional(eras, out);
    out.list(seqs.entrySet(), (seq, to) -> to.string(seq.getKey()).number(seq.getValue()));
  }
}
