package tessera.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.CatalogRequest;
import tessera.base.ServerId;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.discovery.DirectoryForwarder;
import tessera.liveness.Liveness;
import tessera.runtime.Clock;

/**
 * Takes a server's questions about all boards to the first keeper of its zone, because every keeper
 * that is asked has every server look at all its replicas. Any keeper's answer is right, so servers
 * need not agree, and the nearest stands in after a refusal.
 */
record KeeperChoice(
    ServerId self,
    DirectoryMirror mirror,
    DirectoryForwarder forwarder,
    HeadKeeper own,
    Liveness liveness,
    Clock clock) {
  /** A deadline may fire slightly early, and a request that has timed out must not start again. */
  private static final long LAST_CALL_NANOS = MILLISECONDS.toNanos(50);

  /** Answers exactly once, by the deadline. */
  void ask(CatalogRequest.ToKeeper question, long deadlineNanos, Consumer<Answer> answer) {
    ServerId first = firstOfZone();
    if (first == null || first.equals(self)) {
      askNearest(question, deadlineNanos, answer);
      return;
    }
    forwarder.ask(
        List.of(first),
        question,
        deadlineNanos,
        given -> {
          if (given instanceof Answer.Refused && deadlineNanos - clock.nanos() > LAST_CALL_NANOS) {
            askNearest(question, deadlineNanos, answer);
          } else {
            answer.accept(given);
          }
        });
  }

  private void askNearest(
      CatalogRequest.ToKeeper question, long deadlineNanos, Consumer<Answer> answer) {
    if (mirror.isWhole()) {
      own.submit(question, deadlineNanos, answer);
    } else {
      forwarder.refer(question, deadlineNanos, answer);
    }
  }

  private @Nullable ServerId firstOfZone() {
    FleetPosition here = mirror.directory().position(self);
    for (ServerId keeper : mirror.keepers()) {
      FleetPosition there = mirror.directory().position(keeper);
      if (here != null
          && there != null
          && there.server().zone().equals(here.server().zone())
          && !there.isDown()
          && !liveness.isSlow(keeper)) {
        return keeper;
      }
    }
    return null;
  }
}
