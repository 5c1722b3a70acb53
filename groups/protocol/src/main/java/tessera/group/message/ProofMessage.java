package tessera.group.message;

import tessera.base.Decoder;
import tessera.base.Encoder;

/**
 * A step by which a replica that stops leaves its proof with one peer, for its next process, in
 * format 11. Later formats use a {@link ProofClaim}. It travels in a {@link MembershipBatch}.
 *
 * @param depositor the incarnation of the process that stops
 */
public record ProofMessage(Step step, long depositor) implements GroupMessage {
  static final int TAG = 27;

  /** The steps, in their order. The peer sends the last two. */
  public enum Step {
    DEPOSIT,
    RECEIPT,
    RETURN
  }

  static ProofMessage read(Decoder in) {
    return new ProofMessage(in.choice(Step.values()), in.fixed64());
  }

  @Override
  public void write(Encoder out) {
    out.number(TAG).choice(step).fixed64(depositor);
  }
}
