package tessera.board.machine;

import java.util.List;
import java.util.TreeMap;
import tessera.api.EditId;
import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A decider's record of an edit that it has committed. It is kept until every board has reported
 * its {@code seq}.
 *
 * @param atMillis the latest {@code at} of any attempt at the edit
 * @param votes every board's vote, the decider's own first
 * @param seqs the sequence numbers reported so far
 */
public record CommitRecord(
    EditId id, long atMillis, long settled, List<Vote> votes, TreeMap<String, Long> seqs) {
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

  /** Returns a hash of what was decided. */
  long digest() {
    var stream = Digests.streamOf(id);
    votes.forEach(vote -> stream.putString(vote.board()).putLong(vote.timestamp()));
    return stream.getAsLong();
  }

  boolean isComplete() {
    return seqs.size() == votes.size();
  }

  CommitRecord withAtLeast(long attemptMillis) {
    return new CommitRecord(id, Math.max(atMillis, attemptMillis), settled, votes, seqs);
  }

  static CommitRecord read(Decoder in) {
    var commitRecord =
        new CommitRecord(
            EditId.read(in), in.number(), in.number(), in.list(Vote::read), new TreeMap<>());
    for (int left = in.int31(); left > 0; left--) {
      commitRecord.seqs.put(in.string(), in.number());
    }
    return commitRecord;
  }

  void write(Encoder out) {
    id.write(out);
    out.number(atMillis).number(settled).list(votes, Vote::write);
    out.list(seqs.entrySet(), (seq, to) -> to.string(seq.getKey()).number(seq.getValue()));
  }
}
