package tessera.group.membership;

import tessera.group.message.MemberStatus;
import tessera.group.store.HardState;

/**
 * The phase of a replica whose era has been {@linkplain Supersession superseded}, or that has
 * {@linkplain ProofHandover deposited} its proof. It logs and acknowledges nothing, so it completes
 * no quorum for peers that have not heard the news.
 */
final class FrozenPhase implements MembershipPhase {
  private final HardState hardState;

  FrozenPhase(HardState hardState) {
    this.hardState = hardState;
    // If it thaws, it must not return to a view whose messages it has dropped.
    hardState.observeView(hardState.promise() + 1);
  }

  @Override
  public MembershipPhase step(Next next) {
    return hardState.isSilent() ? this : next.seek();
  }

  /** It does not say that it seeks, or its peers would count on it for a view change. */
  @Override
  public MemberStatus.Activity activity() {
    return MemberStatus.Activity.CHANGING;
  }
}
