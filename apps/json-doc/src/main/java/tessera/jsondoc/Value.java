package tessera.jsondoc;

import java.io.ByteArrayOutputStream;
import tessera.app.StateHash;

/** An immutable JSON value. Values that RFC 6902 calls equal have one text and one hash. */
sealed interface Value permits Scalar, Container {
  /**
   * What each value counts for beside its text, so that one limit bounds memory as well. It also
   * covers brackets and commas, which makes a member's size independent of its neighbours.
   */
  int OVERHEAD_BYTES = 64;

  StateHash hash();

  /** The bytes of all names and scalars in it, and {@link #OVERHEAD_BYTES} for each value. */
  long size();

  /** How deep containers nest in it. */
  int depth();

  void writeTo(ByteArrayOutputStream out);

  default byte[] toJson() {
    var out = new ByteArrayOutputStream();
    writeTo(out);
    return out.toByteArray();
  }
}
