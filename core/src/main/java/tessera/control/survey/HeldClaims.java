package tessera.control.survey;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.Member;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;

/** The claims of {@code ok-to-stop} that this server has been told of, until they lapse. */
public final class HeldClaims {
  /** Callers are promised 30 s. The rest covers the age of a rival's survey. */
  private static final long CLAIM_NANOS = SECONDS.toNanos(35);

  private static final int MAX_CLAIMS = 4_096;

  private record Held(List<Member> processes, long endNanos) {}

  private final TimeoutQueue deadlines;
  private final Map<String, Held> held = new LinkedHashMap<>();

  HeldClaims(TimeoutQueue deadlines) {
    this.deadlines = deadlines;
  }

  /** Records or withdraws a claim, and names the processes of the others. */
  public Answer onClaim(Command.ClaimStop claim) {
    held.remove(claim.id());
    List<Member> others = processes();
    if (held.size() >= MAX_CLAIMS) {
      return RoutingRefusals.overloaded("too many callers ask whether servers may stop");
    }
    if (!claim.processes().isEmpty()) {
      held.put(claim.id(), new Held(claim.processes(), deadlines.nanos() + CLAIM_NANOS));
    }
    return new Report.ClaimedStops(others);
  }

  List<Member> processes() {
    held.values().removeIf(claim -> claim.endNanos <= deadlines.nanos());
    return held.values().stream().flatMap(claim -> claim.processes.stream()).distinct().toList();
  }
}
