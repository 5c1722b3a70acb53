package tessera.link;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import tessera.base.Member;
import tessera.base.ServerId;

/**
 * Distinguishes a server that has moved from a second server that was given the same name by
 * mistake.
 *
 * <p>Both appear as a new incarnation at another address (the <em>rival</em>). A session with the
 * rival would permanently retire the incarnation that is in session (the <em>incumbent</em>), so
 * the incumbent is first asked whether it is still running. The check is skipped for a restart at
 * the same address, where two processes cannot both listen, and for one at the address that the
 * address book gives.
 */
final class DuplicateNameDetector {
  private static final long GRACE_NANOS = SECONDS.toNanos(1);
  private static final long QUESTION_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  enum Decision {
    /** The incumbent has yet to answer. */
    UNDECIDED,
    NAME_TAKEN,
    ADMITTED
  }

  private static final class Claim {
    final Member rival;
    final long sinceNanos;
    long nextQuestionNanos;
    boolean contested;

    Claim(Member rival, long sinceNanos) {
      this.rival = rival;
      this.sinceNanos = sinceNanos;
      this.nextQuestionNanos = sinceNanos;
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
      // If the rival asks again, it is checked again, since the incumbent may have died by then.
      claims.remove(rival.server());
      return Decision.NAME_TAKEN;
    }
    return nowNanos - claim.sinceNanos < GRACE_NANOS ? Decision.UNDECIDED : Decision.ADMITTED;
  }

  /**
   * Returns whether the incumbent may be asked about an undecided claim now. The question may reach
   * the rival instead, whose answer is another hello, so not every hello may cause one.
   */
  boolean takeQuestion(ServerId name, long nowNanos) {
    Claim claim = claims.get(name);
    if (claim == null || nowNanos < claim.nextQuestionNanos) {
      return false;
    }
    claim.nextQuestionNanos = nowNanos + QUESTION_INTERVAL_NANOS;
    return true;
  }

  /**
   * Returns the value that the incumbent must echo to prove that it was running after the rival
   * started. If any hello from it were enough, a delayed or replayed one would cause a server that
   * had really moved to be rejected.
   */
  static long challengeAbout(Member rival) {
    return rival.incarnation();
  }

  /** A verdict holds for one incumbent, so a rival that is displaced again must be judged again. */
  void onSession(ServerId name) {
    claims.remove(name);
  }

  void onIncumbentHello(Hello hello) {
    Claim claim = claims.get(hello.sender().server());
    if (claim != null && hello.echo().challenge() == challengeAbout(claim.rival)) {
      claim.contested = true;
    }
  }
}
