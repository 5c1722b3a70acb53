package tessera.control.recovery;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Standing;
import tessera.base.Address;
import tessera.base.ClusterId;
import tessera.base.ServerId;
import tessera.control.OpenCommand;
import tessera.control.survey.FleetSurvey;
import tessera.directory.BoardEntry;
import tessera.directory.Directory;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.FleetPosition;
import tessera.discovery.AddressDistributor;
import tessera.discovery.DirectoryClient;
import tessera.discovery.ForeignCalls;
import tessera.fence.Adoptee;
import tessera.fence.FenceRecorder;
import tessera.group.api.GroupId;
import tessera.routing.RoutingRefusals;
import tessera.runtime.Clock;

/**
 * The adopting directory's part in {@code server adopt} and in a late join. It runs on a keeper,
 * which compares what each server holds with the whole directory before any of them changes.
 */
public record ServerAdoption(
    Report.Site self,
    DirectoryMirror mirror,
    DirectoryClient directory,
    FleetSurvey fleetSurvey,
    AddressDistributor addresses,
    ForeignCalls calls,
    FenceRecorder recorder,
    Clock clock) {
  private static final long STEP_NANOS = SECONDS.toNanos(3);

  private static final String WOULD_SUPERSEDE =
      "board %s works here, and %s would replace it with a later era: adopt with --set-aside to keep"
          + " that era as a copy, or adopt this side's servers into the other side instead";

  public void adopt(Command.AdoptServers order, OpenCommand command) {
    whenCurrent(command, () -> new Attempt(order, command).locate());
  }

  /** Grants the request only if nothing freezes, is set aside or is superseded. */
  public void judge(Command.JoinLate request, OpenCommand command) {
    whenCurrent(
        command,
        () -> {
          Directory copy = mirror.directory();
          List<Report.Adoption.Effect> effects =
              AdoptionEffects.of(request.holdings().lanes(), copy).stream()
                  .flatMap(lane -> lane.describe(group -> false).stream())
                  .distinct()
                  .toList();
          Optional<String> mismatch =
              request.holdings().lanes().stream()
                  .flatMap(it -> formatObjectionTo(it).stream())
                  .findFirst();
          if (copy.cluster() != request.cluster()) {
            command.finish(RoutingRefusals.catchingUp("the directory has changed its id"));
          } else if (mismatch.isPresent()) {
            command.refuse(mismatch.get());
          } else if (effects.isEmpty()) {
            command.finish(new Report.Sites(members()));
          } else {
            command.refuse(
                "that would affect %d boards, such as %s: run `tessera server adopt %s`"
                    .formatted(
                        effects.size(), effects.get(0).board(), request.holdings().server()));
          }
        });
  }

  /** A server with a later format would bring it to all of this side's, and stop the old builds. */
  private Optional<String> formatObjectionTo(Report.Holdings held) {
    return held.format() <= mirror.directory().format()
        ? Optional.empty()
        : Optional.of(
            "%s has format %d: finalize that here first, or empty its data folder"
                .formatted(held.server(), held.format()));
  }

  private void whenCurrent(OpenCommand command, Runnable then) {
    directory.catchUp(
        command.deadlineNanos(),
        () -> {
          if (mirror.directory().awaitsId()) {
            command.retry(() -> whenCurrent(command, then));
          } else if (mirror.directory().isRestoring()) {
            command.refuse("the cluster is being restored from a backup: let that finish first");
          } else {
            then.run();
          }
        },
        command::finish);
  }

  private List<Report.Site> members() {
    return addresses.sitesOf(mirror.directory().roster().servers());
  }

  /** Asks about all items at once, and goes on when each has its answer. */
  private static <T, A> void gather(
      List<T> items, BiConsumer<T, Consumer<A>> ask, Consumer<Map<T, A>> then) {
    var answers = new LinkedHashMap<T, A>();
    if (items.isEmpty()) {
      then.accept(answers);
    }
    for (T item : items) {
      ask.accept(
          item,
          answer -> {
            answers.put(item, answer);
            if (answers.size() == items.size()) {
              then.accept(answers);
            }
          });
    }
  }

  private final class Attempt {
    private final Command.AdoptServers order;
    private final OpenCommand command;
    private final List<ServerId> servers;

    /** Where other directories' servers have been met, which the directory may not know. */
    private final Map<ServerId, Address> met = new TreeMap<>();

    private final Map<ServerId, Report.Holdings> foreign = new TreeMap<>();
    private final List<Report.Adoption.Effect> deletions = new ArrayList<>();

    Attempt(Command.AdoptServers order, OpenCommand command) {
      this.order = order;
      this.command = command;
      this.servers = order.servers().stream().distinct().toList();
    }

    void locate() {
      List<ServerId> running =
          addresses.sitesThatMayRun().stream().map(Report.Site::server).toList();
      fleetSurvey.gather(
          Stream.concat(Stream.of(self.server()), running.stream()).distinct().toList(),
          List.of(FleetSurvey.DIRECTORY_ONLY),
          NANOSECONDS.toMillis(stepNanos() - clock.nanos()),
          findings -> {
            findings.vitals().stream()
                .flatMap(vitals -> Stream.ofNullable(vitals.encounters()))
                .flatMap(encounters -> encounters.standings().stream())
                .forEach(it -> met.put(it.server().host(), it.address().withLane(0)));
            List<ServerId> unknown =
                servers.stream().filter(it -> addressOf(it).isEmpty()).toList();
            if (unknown.isEmpty()) {
              gather(
                  servers,
                  (it, then) -> inspect(it, new Command.ShowHoldings(), then),
                  this::onShown);
            } else {
              command.refuseUnknown(unknown);
            }
          });
    }

    /** Notes the server's deletions page by page, and passes on its last answer. */
    private void inspect(ServerId server, Command.ShowHoldings page, Consumer<Answer> then) {
      call(
          server,
          page,
          answer -> {
            if (answer instanceof Report.ServerHoldings held && held.seals() != null) {
              AdoptionEffects.deletions(held, mirror.directory()).forEach(deletions::add);
              if (held.seals().size() == Adoptee.MAX_SEALS) {
                int lowest = held.seals().get(Adoptee.MAX_SEALS - 1).group();
                inspect(server, new Command.ShowHoldings(lowest), then);
                return;
              }
            }
            then.accept(answer);
          });
    }

    private void onShown(Map<ServerId, Answer> answers) {
      for (ServerId server : servers) {
        if (!(answers.get(server) instanceof Report.ServerHoldings held
            && held.server().equals(server))) {
          command.finish(
              RoutingRefusals.noMajority(
                  server
                      + " does not answer at "
                      + addressOf(server).orElseThrow()
                      + ": start it"));
          return;
        }
        for (Report.Holdings lane : held.lanes()) {
          long cluster = lane.cluster().id();
          if (cluster != 0 && cluster != mirror.directory().cluster()) {
            foreign.put(lane.server(), lane);
          }
        }
      }
      Optional<String> objection =
          foreign.values().stream().flatMap(held -> objectionTo(held).stream()).findFirst();
      objection.ifPresentOrElse(command::refuse, this::protectWorkingBoards);
    }

    private Optional<String> objectionTo(Report.Holdings held) {
      ServerId server = held.server().host();
      Directory copy = mirror.directory();
      FleetPosition listed = copy.position(server);
      if (!met.containsKey(server)
          && ClusterId.lineageOf(held.cluster().id()) != ClusterId.lineageOf(copy.cluster())) {
        return Optional.of(server + " belongs to an unrelated cluster");
      } else if (listed != null
          && !listed.isDown()
          && listed.duty() != FleetPosition.Duty.REMOVED
          && !listed
              .server()
              .address()
              .equals(met.getOrDefault(server, listed.server().address()))) {
        return Optional.of(
            "this side has a server named %s, at %s, and no two may share a name"
                .formatted(server, listed.server().address()));
      }
      return formatObjectionTo(held);
    }

    private void protectWorkingBoards() {
      List<AdoptionEffects> effects = AdoptionEffects.of(foreign.values(), mirror.directory());
      List<BoardEntry> atRisk =
          effects.stream()
              .filter(unused -> !order.setsAside())
              .flatMap(each -> each.superseding().stream())
              .distinct()
              .map(mirror.directory()::boardOf)
              .filter(Objects::nonNull)
              .toList();
      long millis = NANOSECONDS.toMillis(stepNanos() - clock.nanos());
      ServerAdoption.<BoardEntry, Boolean>gather(
          atRisk,
          (board, then) -> fleetSurvey.checkMajority(board, millis, then),
          works ->
              atRisk.stream()
                  .filter(board -> works.getOrDefault(board, false))
                  .findFirst()
                  .ifPresentOrElse(
                      board -> command.refuse(WOULD_SUPERSEDE.formatted(board.name(), servers)),
                      () -> conclude(effects)));
    }

    private void conclude(List<AdoptionEffects> effects) {
      var report =
          new Report.Adoption(
              order.isConfirmed(),
              servers,
              Stream.concat(
                      effects.stream().flatMap(it -> it.describe(this::setsAside).stream()),
                      deletions.stream())
                  .distinct()
                  .toList());
      if (!order.isConfirmed()) {
        command.finish(report);
        return;
      }
      command.onTimeoutSay("not every server has answered: look at the status, and repeat this");
      var clusters = new TreeMap<ServerId, ClusterId>();
      foreign.forEach((lane, held) -> clusters.put(lane, held.cluster()));
      new FenceLifting(mirror, calls, clock)
          .waive(clusters, command, () -> giveOrders(effects, report));
    }

    private void giveOrders(List<AdoptionEffects> effects, Report.Adoption report) {
      // An era that is set aside may hold half of a move, which must be looked for from now on.
      command.change(
          new DirectoryChange.NoteAdoption(),
          () ->
              ServerAdoption.<AdoptionEffects, Answer>gather(
                  effects,
                  (each, then) -> call(each.server().host(), orderFor(each), then),
                  answers -> onTaken(new ArrayList<>(answers.values()), report)));
    }

    /** A board with no server on this side has only its later era to go on from. */
    private boolean setsAside(GroupId group) {
      BoardEntry board = mirror.directory().boardOf(group);
      return order.setsAside()
          && (board == null || !foreign.keySet().containsAll(board.involved()));
    }

    private Command orderFor(AdoptionEffects effects) {
      List<GroupId> setAside = effects.superseding().stream().filter(this::setsAside).toList();
      return new Command.TakeCluster(
          Objects.requireNonNull(foreign.get(effects.server())),
          new Standing(self.server(), self.address(), mirror.directory().clusterId(), true),
          setAside.stream().map(GroupId::number).toList(),
          members());
    }

    private void onTaken(List<Answer> answers, Report.Adoption report) {
      if (!answers.stream().allMatch(Report.class::isInstance)) {
        command.finish(
            new Answer.Unknown(
                "not every server took the order: look at the status, and repeat it"));
        return;
      }
      List<Address> adopted = servers.stream().flatMap(it -> addressOf(it).stream()).toList();
      recorder.lift(adopted, unused -> command.finish(report));
    }

    private void call(ServerId server, Command request, Consumer<Answer> then) {
      calls.call(addressOf(server).orElseThrow(), request, stepNanos(), then);
    }

    private Optional<Address> addressOf(ServerId server) {
      return Optional.ofNullable(met.get(server))
          .or(
              () ->
                  addresses.sitesOf(List.of(server)).stream().map(Report.Site::address).findAny());
    }

    /** Returns the deadline of one step, which leaves time for those that follow. */
    private long stepNanos() {
      return clock.nanos() + Math.min(STEP_NANOS, (command.deadlineNanos() - clock.nanos()) / 2);
    }
  }
}
