package tessera.sim.swarm;

import static tessera.sim.check.Violation.require;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.base.ServerId;
import tessera.directory.DirectoryApp;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;
import tessera.sim.world.SimulatedServer;

/**
 * Follows {@code docs/recovery.md} until a fleet works again, and knows only what the status says.
 * It tries the mildest command first: adopting, then vouching, and only then accepting a loss.
 */
final class RecoveringOperator {
  private static final String PROMISE = "the documented commands make one working fleet";
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration BETWEEN_COMMANDS = Duration.ofSeconds(3);

  private final SimulatedFleet fleet;

  RecoveringOperator(SimulatedFleet fleet) {
    this.fleet = fleet;
  }

  Answer order(Command command, ServerId via) {
    Submission order = fleet.order(command, via, 1);
    fleet.runUntil(order::isAnswered);
    fleet.world().fault("the answer: " + order.lastAnswer());
    return order.lastAnswer();
  }

  void vouchFor(List<ServerId> servers, ServerId via) {
    servers.forEach(id -> order(new Command.Vouch(id, Command.ALL_BOARDS, true), via));
  }

  /** Makes every board work on one side, whose other servers are out of reach. */
  void restoreService(ServerId via, List<ServerId> away) {
    repeatUntilNo(() -> troubleAt(via), () -> treat(via, away));
  }

  /** Brings all servers under one directory: one that is not fenced, or else one that works. */
  void reunite(List<ServerId> servers) {
    if (servers.stream().noneMatch(this::hasDirectory)) {
      // A fenced side stays fenced even if its directory works again.
      List<ServerId> serving = servers.stream().filter(id -> !isFenced(id)).toList();
      (serving.isEmpty() ? servers : serving).forEach(id -> vouchFor(List.of(id), id));
      fleet.runFor(BETWEEN_COMMANDS);
    }
    List<ServerId> candidates = servers.stream().filter(this::hasDirectory).toList();
    ServerId via =
        Stream.of(servers.stream().filter(id -> !isFenced(id)).toList(), candidates, servers)
            .flatMap(List::stream)
            .findFirst()
            .orElseThrow();
    repeatUntilNo(this::complaint, () -> treat(via, List.of()));
  }

  private boolean isFenced(ServerId server) {
    return fleet.ask(new Command.Status(), server) instanceof Report.Fleet status
        && status.fenced().contains(server);
  }

  /**
   * Adopts late servers and repeats {@code accept-loss} for eras that cannot begin, until no loss
   * is being accepted any more. Each step may wait for another, so all are tried in every round.
   */
  void finishRecoveries(BooleanSupplier isAcceptingLoss, Runnable otherRemedies) {
    repeatUntilNo(
        () -> {
          boolean wasAccepting = isAcceptingLoss.getAsBoolean();
          fleet.runFor(BETWEEN_COMMANDS);
          return Optional.of(lateServers())
              .filter(late -> !late.isEmpty())
              .map(late -> late + " are not adopted")
              .or(this::pendingEra)
              .or(() -> Optional.of("accept-loss has no effect").filter(unused -> wasAccepting));
        },
        () -> {
          List<ServerId> late = lateServers();
          if (!late.isEmpty()) {
            adoptOrVouch(late, memberOfDirectory());
          }
          otherRemedies.run();
          if (pendingEra().isPresent()) {
            order(new Command.AcceptLoss(List.of(), Command.ALL_BOARDS, true), memberOfDirectory());
          }
        });
  }

  /**
   * A member on a disk from before the recovery cannot be adopted while the directory waits for it.
   * It has the group's one old disk, so the operator can vouch for the others.
   */
  private void adoptOrVouch(List<ServerId> late, ServerId via) {
    List<ServerId> members = fleet.directory().roster();
    if (members.stream().anyMatch(late::contains) && !hasDirectory(via)) {
      members.stream()
          .filter(id -> !late.contains(id))
          .forEach(id -> order(new Command.Vouch(id, DirectoryApp.NAME, true), via));
    } else {
      adopt(late, via);
    }
  }

  private Optional<String> pendingEra() {
    return fleet.ask(new Command.Status(), memberOfDirectory()) instanceof Report.Fleet status
        ? status.troubles().stream()
            .filter(Report.Trouble::eraPending)
            .findAny()
            .map(Object::toString)
        : Optional.empty();
  }

  private List<ServerId> lateServers() {
    return fleet.ask(new Command.Status(), memberOfDirectory()) instanceof Report.Fleet status
        ? status.unadopted().stream().map(Report.Foreigner::name).toList()
        : List.of();
  }

  /** A member on a disk from before the recovery is fenced, and speaks for the old directory. */
  private ServerId memberOfDirectory() {
    List<ServerId> members = fleet.directory().roster();
    return fleet
        .directory()
        .sequencer()
        .or(() -> members.stream().filter(this::saysItIsNotFenced).findFirst())
        .orElse(members.get(0));
  }

  /** A fenced server that has only an excerpt of the directory gives no status at all. */
  private boolean saysItIsNotFenced(ServerId server) {
    return fleet.ask(new Command.Status(), server) instanceof Report.Fleet status
        && !status.fenced().contains(server);
  }

  private void repeatUntilNo(Supplier<Optional<String>> complaint, Runnable treatment) {
    long limitNanos = fleet.world().nanos() + PATIENCE.toNanos();
    for (var said = complaint.get(); said.isPresent(); said = complaint.get()) {
      require(fleet.world().nanos() < limitNanos, PROMISE, "%s", said.get());
      treatment.run();
      fleet.runFor(BETWEEN_COMMANDS);
    }
  }

  private void treat(ServerId via, List<ServerId> away) {
    if (!(fleet.ask(new Command.Status(), via) instanceof Report.Fleet status)) {
      return;
    }
    List<ServerId> foreign = status.unadopted().stream().map(Report.Foreigner::name).toList();
    if (!foreign.isEmpty() && away.isEmpty() && hasDirectory(via)) {
      adopt(foreign, via);
    } else if (lacksMajority(status)) {
      List<ServerId> lost = Stream.concat(away.stream(), foreign.stream()).distinct().toList();
      vouchFor(fleet.serverIds().stream().filter(id -> !lost.contains(id)).toList(), via);
      fleet.runFor(BETWEEN_COMMANDS);
      if (order(new Command.AcceptLoss(lost, Command.ALL_BOARDS, true), via)
          instanceof Answer.Invalid) {
        acceptLossOfAwaited(via, lost);
      }
    } else if (away.isEmpty()) {
      fleet.serverIds().stream()
          .filter(id -> !fleet.server(id).isReady())
          .forEach(id -> order(new Command.Undrain(id), via));
    }
  }

  /** An adoption may have set aside most of a board's replicas, on servers that still answer. */
  private void acceptLossOfAwaited(ServerId via, List<ServerId> lost) {
    if (fleet.ask(new Command.Status(), via) instanceof Report.Fleet status) {
      for (Report.Trouble trouble : status.troubles()) {
        if (trouble.problem().equals("no_majority")) {
          List<ServerId> awaited =
              Stream.concat(lost.stream(), trouble.waitingFor().stream().map(ServerId::new))
                  .filter(id -> !trouble.overruled().contains(id))
                  .distinct()
                  .toList();
          order(new Command.AcceptLoss(awaited, trouble.board(), true), via);
        }
      }
    }
  }

  private void adopt(List<ServerId> servers, ServerId via) {
    if (adopt(servers, false, via) instanceof Answer.Invalid) {
      adopt(servers, true, via);
    }
  }

  private Answer adopt(List<ServerId> servers, boolean setsAside, ServerId via) {
    Answer announced = order(new Command.AdoptServers(servers, setsAside, false), via);
    if (!(announced instanceof Report.Adoption dryRun)) {
      return announced;
    }
    var check = new AdoptionCheck(fleet, via, dryRun);
    Answer answer = order(new Command.AdoptServers(servers, setsAside, true), via);
    fleet.runFor(BETWEEN_COMMANDS);
    check.requireNoOtherEffect();
    return answer;
  }

  private boolean hasDirectory(ServerId via) {
    return fleet.ask(new Command.Status(), via) instanceof Report.Fleet status
        && status.troubles().stream().noneMatch(each -> each.board().equals(DirectoryApp.NAME));
  }

  private static boolean lacksMajority(Report.Fleet status) {
    return status.troubles().stream().anyMatch(each -> !each.problem().equals("in_doubt"));
  }

  private Optional<String> troubleAt(ServerId via) {
    if (!(fleet.ask(new Command.Status(), via) instanceof Report.Fleet status)) {
      return Optional.of(via + " gives no status");
    }
    return lacksMajority(status)
        ? Optional.of(via + " reports " + status.troubles())
        : Optional.empty();
  }

  private Optional<String> complaint() {
    for (SimulatedServer server : fleet.servers()) {
      if (!(fleet.ask(new Command.Status(), server.id()) instanceof Report.Fleet status)) {
        return Optional.of(server.id() + " gives no status" + server.lastWords().orElse(""));
      }
      List<List<?>> findings =
          List.of(
              status.troubles(),
              status.changes(),
              status.silent(),
              status.frozen(),
              status.fenced(),
              status.unadopted());
      if (!findings.stream().allMatch(List::isEmpty)) {
        return Optional.of(server.id() + " reports " + findings);
      } else if (status.boards() < fleet.boards().size() || !server.isReady()) {
        return Optional.of(server.id() + " is not ready, or lists " + status.boards() + " boards");
      }
    }
    return Optional.empty();
  }
}
