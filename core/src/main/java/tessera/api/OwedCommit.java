package tessera.api;

import com.dynatrace.hash4j.hashing.Hashing;
import tessera.base.Encoder;

/**
 * A commit that a decider could not tell a voter, because the voter was written off. The directory
 * keeps it when the decider is deleted, in case the voter returns.
 *
 * @param hold a hash that identifies the voter's hold, since an edit's id can be long
 * @param timestamp the edit's final timestamp
 */
public record OwedCommit(long hold, long timestamp) {
  /** So many fit one change of the directory. A decider has no more commits open than this. */
  public static final int MAX_PER_BOARD = 8_192;

  public static long holdOf(String voter, EditId id, long vote) {
    var out = new Encoder().string(voter).number(vote);
    id.write(out);
    return Hashing.xxh3_64().hashBytesToLong(out.toBytes());
  }
}
