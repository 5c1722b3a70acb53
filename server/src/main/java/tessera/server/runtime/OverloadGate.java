package tessera.server.runtime;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import tessera.admission.AdmissionQueue.OverloadedSubject;
import tessera.api.Reply;

/**
 * Lets the gateway's threads refuse the edits that the admission queue would refuse anyway. It has
 * no policy of its own. A refusal by the protocol thread needs a timeout and two hand-offs, and a
 * gateway that pays those for a flood falls behind its sockets, where no timeout is enforced.
 */
public final class OverloadGate {
  /** Counts down the edits that may pass. A count below zero is the number that were refused. */
  private record Allowance(OverloadedSubject subject, AtomicInteger left, Reply refusal) {}

  private volatile Map<String, Allowance> bySubject = Map.of();

  /** Gives each overloaded subject a new allowance. The protocol thread calls this in each turn. */
  public void renew(Collection<? extends OverloadedSubject> subjects) {
    Map<String, Allowance> ended = bySubject;
    if (ended.isEmpty() && subjects.isEmpty()) {
      return;
    }
    var renewed = new HashMap<String, Allowance>();
    for (OverloadedSubject subject : subjects) {
      // An active gate slows the gateway's rounds, which a subject's other edits would notice.
      if (!subject.isOfMoves()) {
        var left = new AtomicInteger(Math.max(0, subject.room()));
        renewed.put(subject.name(), new Allowance(subject, left, subject.refusal()));
      }
    }
    bySubject = renewed;
    // A refusal that races with this may go uncounted, which affects only statistics.
    ended.values().forEach(it -> it.subject().onTurnedAway(Math.max(0, -it.left().get())));
  }

  /** Returns the refusal of an edit, or null if the edit may pass. Any thread may call this. */
  public @Nullable Reply refusalFor(String subject) {
    Allowance allowance = bySubject.get(subject);
    return allowance == null || allowance.left().decrementAndGet() >= 0
        ? null
        : allowance.refusal();
  }

  boolean isActive() {
    return !bySubject.isEmpty();
  }
}
