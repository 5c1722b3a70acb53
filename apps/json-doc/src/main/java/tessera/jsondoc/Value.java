package tessera.jsondoc;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.app.StateHash;

/**
 * An immutable JSON value. Values that are equal according to RFC 6902 have the same text and the
 * same hash.
 */
sealed interface Value permits Scalar, Container {
  /**
   * The size charged for each value in addition to its text, so that one limit also bounds memory.
   * It covers brackets and commas too, which makes a member's size independent of its neighbours.
   */
  int OVERHEAD_BYTES = 64;

  StateHash hash();

  /**
   * Returns the bytes of all names and scalars in this value, plus {@link #OVERHEAD_BYTES} for each
   * value.
   */
  long size();

  /** Counts this value and all values inside it. One that was copied counts at each place. */
  int values();

  /** Returns how deeply containers are nested in this value. */
  int depth();

  void writeTo(ByteArrayOutputStream out);

  /** A collision of hashes can be forged, so equal ones prove nothing. */
  static boolean areEqual(@Nullable Value one, @Nullable Value other) {
    if (one == null || other == null) {
      return one == null && other == null;
    }
    return one.hash().equals(other.hash()) && Arrays.equals(one.toJson(), other.toJson());
  }

  default byte[] toJson() {
    var out = new ByteArrayOutputStream();
    writeTo(out);
    return out.toByteArray();
  }
}
