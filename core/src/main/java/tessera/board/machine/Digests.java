package tessera.board.machine;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import tessera.api.BoardMarks;
import tessera.api.EditId;
import tessera.api.EraId;
import tessera.api.Eras;

/**
 * Hashes the items of a board's tables. Each table keeps the sum of its items' hashes, and replicas
 * compare the sums. A checkpoint records them, so a change here is a change of the disk format.
 */
final class Digests {
  private Digests() {}

  static HashStream64 stream() {
    return Hashing.komihash5_0().hashStream();
  }

  static HashStream64 streamOf(EditId id) {
    return stream().putString(id.subject()).putString(id.client()).putLong(id.n());
  }

  /** It is quicker than {@link #streamOf}, which the older formats need. */
  static long of(EditId id) {
    return of(of(id.author()), id.n(), 0);
  }

  static long of(byte[] bytes) {
    return Hashing.komihash5_0().hashBytesToLong(bytes);
  }

  /** It is 0 for first eras, so an item of disk format 10 or earlier keeps its hash. */
  static long of(Eras eras) {
    if (eras.tags().isEmpty()) {
      return 0;
    }
    long sum = 0;
    for (var tag : eras.tags().entrySet()) {
      sum += stream().putString(tag.getKey()).putLong(tag.getValue()).getAsLong();
    }
    return sum;
  }

  /** It is 0 for a first era, as before format 13. */
  static long of(EraId era) {
    long sum = 0;
    for (int i = 0; i < era.starts().size(); i++) {
      sum += of(era.starts().get(i).seq(), era.starts().get(i).random(), 0);
    }
    return sum;
  }

  /** It is 0 for a board without marks, as before format 13. */
  static long of(BoardMarks marks) {
    return marks.equals(BoardMarks.NONE) ? 0 : of(marks.toBytes());
  }

  static long of(long first, long second, long third) {
    return Hashing.komihash5_0().hashLongLongLongToLong(first, second, third);
  }
}
