package tessera.control.recovery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import tessera.api.Answer;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Standing;
import tessera.base.ClusterId;
import tessera.base.Formats;
import tessera.base.ServerId;
import tessera.control.OpenCommand;
import tessera.directory.DirectoryChange;
import tessera.directory.DirectoryMirror;
import tessera.directory.FenceRecord;
import tessera.discovery.ForeignCalls;
import tessera.runtime.Clock;

/**
 * The part of {@code server remove} that concerns a server which fences this directory. It must be
 * off, because a removal chooses no side: one that ran would go on serving beside this one.
 */
public record FenceLifting(DirectoryMirror mirror, ForeignCalls calls, Clock clock) {
  private static final long SILENCE_NANOS = SECONDS.toNanos(1);

  /** Goes on once the server fences nobody, and says whether it did before. */
  public void before(Command.Remove remove, OpenCommand command, Consumer<Boolean> then) {
    Optional<Standing> rival = rivalNamed(remove.server());
    if (rival.isEmpty()) {
      then.accept(false);
      return;
    }
    calls.call(
        rival.get().address().withLane(0),
        new Command.ShowHoldings(),
        clock.nanos() + SILENCE_NANOS,
        answer -> {
          if (answer instanceof Report.ServerHoldings held
              && held.lanes().stream()
                  .anyMatch(it -> it.cluster().id() == rival.get().cluster().id())) {
            command.refuse(
                remove.server()
                    + " still runs and follows another directory: adopt it, or stop it");
          } else {
            waive(
                Map.of(remove.server(), rival.get().cluster()),
                command,
                () -> strikeOff(remove.server(), command, () -> then.accept(true)));
          }
        });
  }

  /** Gives up the servers' edits in their clusters, so that their old disks stop nobody. */
  void waive(Map<ServerId, ClusterId> clusters, OpenCommand command, Runnable then) {
    long millis = clock.wallMillis();
    List<FenceRecord.Waiver> waivers =
        clusters.entrySet().stream()
            .map(it -> new FenceRecord.Waiver(it.getKey().host(), it.getValue().id(), millis))
            .distinct()
            .toList();
    if (waivers.isEmpty() || mirror.directory().format() < Formats.DATED_CHANGES) {
      then.run();
    } else {
      command.change(new DirectoryChange.Waive(waivers), then);
    }
  }

  /** The removal as such may be impossible, as when no server is free to take its place. */
  public static Answer lifted(ServerId server, Answer.Invalid obstacle) {
    String lifted = server + " no longer fences this side";
    return obstacle.reason() == Answer.Invalid.Reason.NO_SUCH_SERVER
        ? new Report.Accepted(lifted)
        : new Answer.Invalid(
            obstacle.reason(), lifted + ", but stays listed: " + obstacle.message());
  }

  private void strikeOff(ServerId server, OpenCommand command, Runnable then) {
    FenceRecord record = mirror.directory().fence();
    rivalNamed(server)
        .ifPresentOrElse(
            rival ->
                command.change(
                    new DirectoryChange.LiftFence(
                        record.cluster(), record.lifts(), List.of(rival.address())),
                    () -> strikeOff(server, command, then)),
            then);
  }

  private Optional<Standing> rivalNamed(ServerId server) {
    return mirror.directory().fence().rivals().stream()
        .filter(rival -> rival.server().sameHost(server))
        .findFirst();
  }
}
