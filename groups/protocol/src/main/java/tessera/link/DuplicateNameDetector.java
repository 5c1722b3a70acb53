package tessera.link;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import tessera.base.Member;
import tessera.base.ServerId;

/**
 * Tells a server that has moved from a second server that was given its name by mistake.
 *
 * <p>Either greets us as a new incarnation at another address. A session with it would retire the
 * incumbent for good, so the incumbent is first asked whether it still runs. A restart at the same
 * address needs no such care, since two processes cannot listen there, and nor does one at the
 * address that the address book gives.
 */
final class DuplicateNameDetector {
  private static final long GRACE_NANOS = SECONDS.toNanos(1);

  enum Decision {
    /** The incumbent has yet to answer. */
    UNDECIDED,
    NAME_TAKEN,
    ADMITTED
  }

  private static final class Claim {
    final Member rival;
    final long sinceNanos;
    boolean contested;

    Claim(Member rival, long sinceNanos) {
      this.rival = rival;
      this.sinceNanos = sinceNanos;
    }
  }

  /** The latest claim to each name that has a link. */
  private final Map<ServerId, Claim> claims = new HashMap<>();

  Decision onRivalHello(Member rival, long nowNanos) {
    Claim claim = claims.get(rival.server());
    if (claim == null || !claim.rival.equals(rival)) {
      claim = new Claim(rival, nowNanos);
      claims.put(rival.server(), claim);
    }
    if (claim.contested) {
      // Judged afresh if it asks again: the incumbent may have died since.
      claims.remove(rival.server());
      return Decision.NAME_TAKEN;
    }
    return nowNanos - claim.sinceNanos < GRACE_NANOS ? Decision.UNDECIDED : Decision.ADMITTED;
  }

  /**
   * What the incumbent must echo to show that it ran after the rival started. Were any hello of its
   * enough, a delayed or replayed one would turn away a server that had really moved.
   */
  static long challengeAbout(Member rival) {
    return rival.incarnation();
  }

  void onIncumbentHello(Hello hello) {
    Claim claim = claims.get(hello.sender().server());
    if (claim != null && hello.echo().challenge() == challengeAbout(claim.rival)) {
      claim.contested = true;
    }
  }
}
