package tessera.group.schedule;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tessera.group.message.ProofClaim;

/**
 * The first claim for each process that has left proofs with this one. A deposit names its keeper's
 * process, so the register need not outlive that. It must outlive any replica and forget nothing,
 * or a proof could get a second heir.
 */
public final class HeirRegister {
  /** An entry takes a clean restart of a peer that a group could not spare. */
  private static final int MAX_DEPOSITORS = 1 << 16;

  private final Map<Long, ProofClaim> answers = new HashMap<>();

  /** The result is empty only for a new depositor when the register is full. */
  public Optional<ProofClaim> answer(ProofClaim claim) {
    if (answers.size() < MAX_DEPOSITORS) {
      answers.putIfAbsent(claim.depositor(), claim.asAnswer());
    }
    return Optional.ofNullable(answers.get(claim.depositor()));
  }
}
