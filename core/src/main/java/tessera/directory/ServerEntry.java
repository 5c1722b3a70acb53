package tessera.directory;

import tessera.base.Address;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.Member;
import tessera.base.ServerId;

/** A server, as its latest start registered it. */
public record ServerEntry(Member member, Address address, String zone) {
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
