package tessera.group.message;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A restarted replica's request for the proof that its log says was deposited, or the keeper's
 * answer, which repeats the first claim that it got. It travels in a {@link MembershipBatch}.
 *
 * @param depositor the incarnation of the process that left the proof
 * @param lineage the claimant's {@link tessera.log.Lineage}
 * @param place where that lineage has its mark
 */
public record ProofClaim(boolean isAnswer, long depositor, long lineage, long place)
    implements GroupMessage {
  static final int TAG = 28;

  static ProofClaim read(Decoder in) {
    return new ProofClaim(in.flag(), in.fixed64(), in.fixed64(), in.fixed64());
  }

  public ProofClaim asAnswer() {
    return new ProofClaim(true, depositor, lineage, place);
  }

  @Override
  public void write(Encoder out) {
    out.number(TAG).flag(isAnswer).fixed64(depositor).fixed64(lineage).fixed64(place);
  }
}
