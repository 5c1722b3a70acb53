package tessera.api;

import tessera.base.Address;
import tessera.base.ClusterId;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;

/**
 * Which directory a server follows, as it has told a server of another.
 *
 * @param works whether that directory has two or more members, and had just passed a read barrier
 */
public record Standing(ServerId server, Address address, ClusterId cluster, boolean works) {
  public static Standing read(Decoder in) {
    return new Standing(ServerId.read(in), Address.read(in), ClusterId.read(in), in.flag());
  }

  public void write(Encoder out) {
    server.write(out);
    address.write(out);
    cluster.write(out);
    out.flag(works);
  }

  public Standing working(boolean isWorking) {
    return new Standing(server, address, cluster, isWorking);
  }

  /**
   * Whether the other says nothing new. A directory that was found working once still counts so.
   */
  public boolean covers(Standing other) {
    return equals(other) || equals(other.working(true));
  }
}
