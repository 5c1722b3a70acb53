package tessera.control;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.Formats;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.directory.Directory;
import tessera.directory.DirectoryMirror;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;

/**
 * Keeps two callers of {@code ok-to-stop} from both being told yes if a board needs one of their
 * servers. Before a yes, the servers' processes are claimed at a majority of the directory's
 * members, each of which names the claims that it has. Of two callers, one thus sees the other.
 *
 * <p>A claim only bridges the seconds until a process gets its signal, so it lives in memory. It
 * says nothing about the server's next process, and so never holds up a rolling restart.
 */
final class StopClaims {
  /** Callers are promised 30 s. The rest covers the age of a rival's survey. */
  private static final long CLAIM_NANOS = SECONDS.toNanos(35);

  private static final int MAX_CLAIMS = 4_096;

  private record Held(List<Member> processes, long endNanos) {}

  private final ServerId self;
  private final DirectoryMirror mirror;
  private final FleetSurvey fleetSurvey;
  private final TimeoutQueue deadlines;
  private final Map<String, Held> held = new LinkedHashMap<>();
  private long attempts;

  StopClaims(
      ServerId self, DirectoryMirror mirror, FleetSurvey fleetSurvey, TimeoutQueue deadlines) {
    this.self = self;
    this.mirror = mirror;
    this.fleetSurvey = fleetSurvey;
    this.deadlines = deadlines;
  }

  /** Answers whether the servers may stop, given the findings of a survey that has just ended. */
  void decide(List<ServerId> servers, Report.Findings findings, OpenCommand command) {
    Report.StopCheck check = StopCheck.of(servers, Set.of(), mirror.directory(), findings);
    if (check.okToStop() && mirror.directory().format() >= Formats.STOP_CLAIMS) {
      new Attempt(servers, findings, command).askNext();
    } else {
      command.finish(check);
    }
  }

  Answer onClaim(Command.ClaimStop claim) {
    held.values().removeIf(other -> other.endNanos <= deadlines.nanos());
    held.remove(claim.id());
    if (held.size() >= MAX_CLAIMS) {
      return RoutingRefusals.overloaded("too many callers ask whether servers may stop");
    }
    List<Member> others =
        held.values().stream().flatMap(other -> other.processes.stream()).distinct().toList();
    if (!claim.processes().isEmpty()) {
      held.put(claim.id(), new Held(claim.processes(), deadlines.nanos() + CLAIM_NANOS));
    }
    return new Report.ClaimedStops(others);
  }

  /** Asks the members one by one in a fixed order, so that two rivals do not both give way. */
  private final class Attempt {
    private final String id = self + "/" + deadlines.nanos() + "/" + ++attempts;
    private final List<ServerId> servers;
    private final Report.Findings findings;
    private final OpenCommand command;
    private final List<ServerId> members;
    private final List<Member> processes;
    private final Queue<ServerId> unasked;
    private final Set<Member> claimedByOthers = new HashSet<>();
    private int answers;

    Attempt(List<ServerId> servers, Report.Findings findings, OpenCommand command) {
      Directory directory = mirror.directory();
      this.servers = servers;
      this.findings = findings;
      this.command = command;
      this.members = directory.roster().servers().stream().sorted().toList();
      this.processes =
          servers.stream()
              .map(directory::position)
              .filter(Objects::nonNull)
              .map(position -> position.server().member())
              .toList();
      this.unasked = new ArrayDeque<>(members);
      unasked.removeAll(FleetSurvey.silentAmong(members, findings));
    }

    void askNext() {
      Report.StopCheck check = StopCheck.of(servers, claimedByOthers, mirror.directory(), findings);
      if (!check.okToStop()) {
        withdraw(check);
      } else if (!unasked.isEmpty()) {
        long nowNanos = deadlines.nanos();
        fleetSurvey.call(
            List.of(unasked.remove()),
            new Command.ClaimStop(id, processes),
            nowNanos + (command.deadlineNanos() - nowNanos) / 2,
            this::onAnswer);
      } else if (2 * answers > members.size()) {
        command.finish(check);
      } else {
        withdraw(RoutingRefusals.noMajority("too few of the directory's members have answered"));
      }
    }

    private void onAnswer(Answer answer) {
      if (answer instanceof Report.ClaimedStops claimed) {
        answers++;
        claimedByOthers.addAll(claimed.processes());
      }
      askNext();
    }

    private void withdraw(Answer why) {
      var withdrawal = new Command.ClaimStop(id, List.of());
      for (ServerId member : members) {
        fleetSurvey.call(List.of(member), withdrawal, command.deadlineNanos(), unused -> {});
      }
      command.finish(why);
    }
  }
}
