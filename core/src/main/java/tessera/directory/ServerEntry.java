package tessera.directory;

import java.util.List;
import tessera.base.Address;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.ServerId;

/**
 * A server, as its latest start registered it.
 *
 * @param apps the users' apps that it has loaded, each with its version
 */
public record ServerEntry(Member member, Address address, String zone, List<String> apps) {
  public ServerEntry(Member member, Address address, String zone) {
    this(member, address, zone, List.of());
  }

  /** For the address book on disk, which has no use for {@link #apps}. */
  public static ServerEntry read(Decoder in) {
    return new ServerEntry(Member.read(in), Address.read(in), in.string());
  }

  public void write(Encoder out) {
    member.write(out);
    address.write(out);
    out.string(zone);
  }

  public ServerId id() {
    return member.server();
  }
}
