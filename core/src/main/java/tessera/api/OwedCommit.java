package tessera.api;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tessera.base.Encoder;

/**
 * A commit that a decider could not tell a voter, because the voter was written off. The directory
 * keeps it when the decider is deleted, in case the voter returns.
 *
 * @param hold a hash that identifies the voter's hold, since an edit's id can be long
 * @param timestamp the edit's final timestamp
 * @param eras the {@linkplain Eras#tags tags}, or null for a decision of disk format 10 or earlier
 */
public record OwedCommit(
    long hold,
    long timestamp,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, Long> eras) {
  /** So much JSON fits one change of the directory. */
  public static final int MAX_BYTES_PER_BOARD = 499 << 10;

  public OwedCommit(long hold, long timestamp) {
    this(hold, timestamp, null);
  }

  /** Returns a bound on the size of its JSON. */
  public int bytes() {
    return 53
        + String.valueOf(timestamp).length()
        + (eras == null ? 0 : eras.keySet().stream().mapToInt(board -> board.length() + 24).sum());
  }

  /** Returns the verdict for a reminder, or null if that is about another hold. */
  public Answer.@Nullable Verdict verdictOn(MultiBoardStep.Remind reminder) {
    Eras named = eras == null ? null : new Eras(eras);
    return hold == holdOf(reminder.voter(), reminder.id(), reminder.vote())
            && Eras.orFirst(named).agreesWith(reminder.eras(), reminder.voter(), reminder.board())
        ? new Answer.Verdict(timestamp, named)
        : null;
  }

  public static long holdOf(String voter, EditId id, long vote) {
    var out = new Encoder().string(voter).number(vote);
    id.write(out);
    return Hashing.xxh3_64().hashBytesToLong(out.toBytes());
  }
}
