package tessera.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import tessera.base.Address;
import tessera.base.ClusterId;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.MalformedException;
import tessera.base.ServerId;

/**
 * Which directory a server follows, as it has told a server of another.
 *
 * @param works whether that directory has two or more members, and had just passed a read barrier
 * @param hasOwnEdits true if the side that keeps this record has found that the server's side may
 *     have confirmed edits which its own lacks. It is left out otherwise, and before format 14
 */
public record Standing(
    ServerId server,
    Address address,
    ClusterId cluster,
    boolean works,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean hasOwnEdits) {
  private static final int WORKS = 1;
  private static final int HAS_OWN_EDITS = 2;

  public Standing {
    hasOwnEdits = Boolean.TRUE.equals(hasOwnEdits) ? true : null;
  }

  public Standing(ServerId server, Address address, ClusterId cluster, boolean works) {
    this(server, address, cluster, works, null);
  }

  public static Standing read(Decoder in) {
    ServerId server = ServerId.read(in);
    Address address = Address.read(in);
    ClusterId cluster = ClusterId.read(in);
    int bits = in.int31();
    if (bits > (WORKS | HAS_OWN_EDITS)) {
      throw new MalformedException("a standing has unknown flags");
    }
    return new Standing(server, address, cluster, (bits & WORKS) != 0, (bits & HAS_OWN_EDITS) != 0);
  }

  public void write(Encoder out) {
    server.write(out);
    address.write(out);
    cluster.write(out);
    out.number((works ? WORKS : 0) | (contests() ? HAS_OWN_EDITS : 0));
  }

  /** Whether the server fences the other side whatever their ranks. */
  public boolean contests() {
    return hasOwnEdits != null;
  }

  public Standing working(boolean isWorking) {
    return new Standing(server, address, cluster, isWorking, hasOwnEdits);
  }

  public Standing contesting(boolean isContesting) {
    return new Standing(server, address, cluster, works, isContesting);
  }

  /** Adds what an earlier meeting with this server has found, since that still counts. */
  public Standing after(Standing earlier) {
    return server.equals(earlier.server)
            && address.equals(earlier.address)
            && cluster.equals(earlier.cluster)
        ? working(works || earlier.works).contesting(contests() || earlier.contests())
        : this;
  }

  /** Whether the other says nothing new. */
  public boolean covers(Standing other) {
    return equals(other.after(this));
  }
}
