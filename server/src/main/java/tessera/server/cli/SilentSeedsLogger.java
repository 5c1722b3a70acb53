package tessera.server.cli;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import org.slf4j.LoggerFactory;
import tessera.base.Address;
import tessera.group.GroupNode;
import tessera.runtime.Clock;
import tessera.server.auth.Tokens;

/**
 * Logs once a minute for as long as no peer has ever answered this server. That is the only sign
 * that a joining server gets of a wrong secret, because peers never answer an unauthentic datagram.
 */
final class SilentSeedsLogger {
  private static final long FIRST_NANOS = SECONDS.toNanos(3);
  private static final long REPEAT_NANOS = MINUTES.toNanos(1);

  private final GroupNode stack;
  private final List<Address> seeds;
  private final Tokens tokens;
  private final Clock.Timer timer;

  SilentSeedsLogger(GroupNode stack, List<Address> seeds, Tokens tokens) {
    this.stack = stack;
    this.seeds = seeds;
    this.tokens = tokens;
    this.timer = stack.clock().timer(this::check);
  }

  void start() {
    timer.setAfter(FIRST_NANOS);
  }

  /** The level is INFO, because this is normal for the first server that is started. */
  private void check() {
    if (stack.metrics().value("peers") + stack.metrics().value("peers_dormant") == 0) {
      LoggerFactory.getLogger("Server")
          .info(
              "No seed of {} has answered. If they are running and UDP gets through, this server has the wrong secret:"
                  + " compare its fingerprint, {}, with what `tessera secrets` shows. A final newline counts, and this secret has {}",
              seeds,
              tokens.secrets().current().fingerprint(),
              tokens.secrets().current().endsInNewline() ? "one" : "none");
      timer.setAfter(REPEAT_NANOS);
    }
  }
}
