package tessera.group.api;

import java.util.List;
import tessera.base.Decoder;
import tessera.base.Encoder;
import tessera.base.ServerId;

/**
 * The terms on which an {@linkplain Roster#era era} was issued. Each roster of the era carries
 * them.
 *
 * @param issuer tells apart two issuers that may have given out the same era
 * @param offset where the application's numbers begin within the era's range
 * @param starter the incarnation of the only process that may begin the era. A later process of
 *     that server may run on an old disk, and would begin the era a second time
 * @param sourceEra the era of the logs from which this one goes on
 * @param lost the servers that the era began without
 */
public record Decree(long issuer, long offset, long starter, int sourceEra, List<ServerId> lost) {
  public Decree {
    lost = List.copyOf(lost);
  }

  /** Orders two issues of one era. The order is arbitrary, but the same on every server. */
  boolean outranks(Decree other) {
    return sourceEra == other.sourceEra ? issuer > other.issuer : sourceEra > other.sourceEra;
  }

  static Decree read(Decoder in) {
    return new Decree(in.fixed64(), in.number(), in.fixed64(), in.int31(), in.list(ServerId::read));
  }

  void write(Encoder out) {
    out.fixed64(issuer).number(offset).fixed64(starter).number(sourceEra);
    out.list(lost, ServerId::write);
  }
}
