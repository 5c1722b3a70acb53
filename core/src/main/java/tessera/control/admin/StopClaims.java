package tessera.control.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.Member;
import tessera.base.ServerId;
import tessera.control.OpenCommand;
import tessera.control.survey.FleetSurvey;
import tessera.directory.Directory;
import tessera.directory.DirectoryMirror;
import tessera.routing.RoutingRefusals;
import tessera.routing.TimeoutQueue;

/**
 * Keeps two callers of {@code ok-to-stop} from both being told yes if a board needs one of their
 * servers. Before a yes, the servers' processes are claimed at a majority of the directory's
 * members, each of which names the claims that it has. Of two callers, one thus sees the other.
 *
 * <p>Those members may restart or be replaced, so the claimed processes are told too, last of all.
 * From then on each reports itself as stopping in every survey.
 *
 * <p>A claim only bridges the seconds until a process gets its signal, so it lives in memory. It
 * says nothing about the server's next process, and so never holds up a rolling restart.
 */
final class StopClaims {
  /** The first claim is already running out while the others are made. */
  private static final long ANSWER_NANOS = SECONDS.toNanos(2);

  private final ServerId self;
  private final DirectoryMirror mirror;
  private final FleetSurvey fleetSurvey;
  private final TimeoutQueue deadlines;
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
    if (check.okToStop()) {
      new Attempt(servers, findings, command).askNext();
    } else {
      command.finish(check);
    }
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
      Stream<Member> registered =
          servers.stream()
              .map(directory::position)
              .filter(Objects::nonNull)
              .map(position -> position.server().member());
      // A process that has just started answers before it has registered.
      Stream<Member> surveyed =
          findings.vitals().stream()
              .filter(vitals -> servers.contains(vitals.server()))
              .map(vitals -> new Member(vitals.server(), vitals.incarnationOf(0)));
      this.processes = Stream.concat(registered, surveyed).distinct().toList();
      this.unasked = new ArrayDeque<>(members);
      unasked.removeAll(FleetSurvey.silentAmong(members, findings));
    }

    void askNext() {
      Report.StopCheck check = StopCheck.of(servers, claimedByOthers, mirror.directory(), findings);
      if (!check.okToStop()) {
        withdraw(check);
      } else if (!unasked.isEmpty()) {
        claimAt(unasked.remove(), this::onAnswer);
      } else if (2 * answers > members.size()) {
        tellProcesses(check);
      } else {
        withdraw(RoutingRefusals.noMajority("too few of the directory's members have answered"));
      }
    }

    /** A server that is silent may be stopped all the same, as the members have its claim. */
    private void tellProcesses(Report.StopCheck yes) {
      var untold = new TreeSet<>(servers);
      FleetSurvey.silentAmong(servers, findings).forEach(untold::remove);
      if (untold.isEmpty()) {
        command.finish(yes);
      }
      for (ServerId server : List.copyOf(untold)) {
        claimAt(
            server,
            unused -> {
              if (untold.remove(server) && untold.isEmpty()) {
                command.finish(yes);
              }
            });
      }
    }

    private void claimAt(ServerId server, Consumer<Answer> answer) {
      long nowNanos = deadlines.nanos();
      long deadlineNanos =
          nowNanos + Math.min(ANSWER_NANOS, (command.deadlineNanos() - nowNanos) / 2);
      fleetSurvey.call(
          List.of(server), new Command.ClaimStop(id, processes), deadlineNanos, answer);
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
