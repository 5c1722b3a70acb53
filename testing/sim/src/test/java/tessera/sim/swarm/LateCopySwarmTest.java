package tessera.sim.swarm;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.world.EventQueue.MILLIS;
import static tessera.sim.world.EventQueue.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.Command;
import tessera.api.Report;
import tessera.api.Request;
import tessera.api.Sending;
import tessera.base.ServerId;
import tessera.board.machine.BoardStateMachine;
import tessera.directory.Directory;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.world.SimulatedServer;
import tessera.sim.world.World;

/**
 * Switches each setting back and forth amid the swarm's faults, and leaves copies of the requests
 * behind: in paused servers, and with a revision in a proxy. Once a change is confirmed, the
 * setting must stay so until the next. The property {@code late.seeds} sets the number of seeds.
 */
class LateCopySwarmTest {
  private static final int SEEDS = Integer.getInteger("late.seeds", 100);
  private static final long FIRST_SEED = Long.getLong("late.first", 1);
  private static final long TIMEOUT_NANOS = 5 * SECONDS;

  private final AtomicInteger refusedAsLate = new AtomicInteger();
  private final AtomicInteger delayedCopies = new AtomicInteger();

  @Test
  void noLateCopyUndoesALaterChange() {
    List<String> failures =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
            .parallel()
            .mapToObj(this::failureOf)
            .flatMap(Optional::stream)
            .toList();

    assertThat(failures).isEmpty();
    assertThat(refusedAsLate).hasPositiveValue();
    assertThat(delayedCopies).hasPositiveValue();
  }

  private Optional<String> failureOf(long seed) {
    try {
      new Run(seed).play();
      return Optional.empty();
    } catch (RuntimeException | AssertionError e) {
      return Optional.of("seed " + seed + ": " + e);
    }
  }

  /** A setting with two values. It is off at first. */
  private record Switch(Function<Boolean, Request> change, Supplier<Boolean> isOn) {}

  private final class Run {
    private final RandomChoices random;
    private final Swarm swarm;
    private final SimulatedFleet fleet;
    private boolean isOver;
    private int underWay;

    Run(long seed) {
      var world = new World(seed, Boolean.getBoolean("tessera.trace") ? System.out::println : null);
      this.random = new RandomChoices(world.newRandom());
      Swarm drawn;
      do {
        drawn = Swarm.draw(random);
      } while (!Collections.disjoint(drawn.faults(), Fault.TAMPERING));
      this.swarm = seed % 3 == 0 ? drawn.withLanes(random) : drawn;
      var layout = swarm.layout();
      this.fleet =
          new SimulatedFleet(
              world, seed % 5 < 2 ? layout.with(layout.fleet().withKeepers(1)) : layout);
    }

    void play() {
      var workload = new Workload(fleet, swarm);
      var nemesis = new Nemesis(fleet, swarm, workload);
      fleet.foundCluster();
      for (int index = 0; index < swarm.replicas().size(); index++) {
        fleet.runUntil(
            fleet.requestBoard("board-" + index, swarm.replicas().get(index), List.of())
                ::isCreated);
      }
      List<Operator> operators =
          switches(fleet.boards().get(0)).stream().map(Operator::new).toList();
      nemesis.start();
      operators.forEach(Operator::flip);
      fleet.runFor(Duration.ofNanos(swarm.durationNanos()));
      nemesis.stop();
      isOver = true;
      nemesis.finishOrders();
      fleet.runUntil(() -> underWay == 0);
      fleet.runFor(Duration.ofSeconds(20));

      for (Operator operator : operators) {
        assertThat(operator.setting.isOn().get())
            .as("the setting after %s", operator.setting.change().apply(operator.isOn))
            .isEqualTo(operator.isOn);
      }
    }

    private List<Switch> switches(SimulatedBoard board) {
      String name = board.name();
      int replicas = board.roster().size();
      Supplier<BoardStateMachine> machine = () -> board.replicas().get(0).machine();
      var all = new ArrayList<Switch>();
      // A deleted board takes no labels.
      all.add(
          random.oneIn(2)
              ? new Switch(
                  on -> new CatalogRequest.Relabel(name, Map.of("on", on.toString()), List.of()),
                  () -> "true".equals(machine.get().marks().labels().get("on")))
              : new Switch(
                  on -> new CatalogRequest.SetDeleted(name, on, false),
                  () -> machine.get().marks().isDeleted()));
      all.add(
          new Switch(
              on -> new Request.Retention(name, on ? 365 : 30),
              () -> machine.get().retainDays() == 365));
      all.add(new Switch(Command.PauseReplacement::new, () -> directory().isReplacementPaused()));
      if (fleet.servers().size() > replicas && random.oneIn(2)) {
        all.add(
            new Switch(
                on -> new Command.Resize(name, on ? replicas + 1 : replicas),
                () -> requireNonNull(directory().board(name)).replicas() > replicas));
      } else if (fleet.servers().size() > Collections.max(swarm.replicas())) {
        ServerId last = fleet.serverIds().get(fleet.servers().size() - 1);
        all.add(
            new Switch(
                on -> on ? new Command.Drain(last) : new Command.Undrain(last),
                () -> directory().isBeingEmptied(last)));
      }
      return all;
    }

    private Directory directory() {
      return (Directory) fleet.directory().replicas().get(0).machine().content().state();
    }

    private final class Operator {
      final Switch setting;
      boolean isOn;

      Operator(Switch setting) {
        this.setting = setting;
      }

      void flip() {
        if (!isOver) {
          underWay++;
          isOn = !isOn;
          Request request = setting.change().apply(isOn);
          if (random.oneIn(2)) {
            sendWithRevision(request);
          } else {
            new Change(request, Sending.UNNAMED).attempt();
          }
        }
      }

      /** As the libraries do, it reads the revision once, before the first attempt. */
      private void sendWithRevision(Request request) {
        Request question =
            request instanceof Command
                ? new Command.FindRevision(List.of())
                : new CatalogRequest.ReadRevision(fleet.boards().get(0).name(), List.of());
        send(
            random.pick(fleet.servers()),
            question,
            Sending.UNNAMED,
            answer -> {
              if (answer instanceof CatalogAnswer.Revision present) {
                new Change(request, present.number()).attempt();
              } else {
                fleet.world().after(100 * MILLIS, () -> sendWithRevision(request));
              }
            });
      }

      /** A copy that a proxy has held is no new request, so the checkers are not told of it. */
      private void release(Request request, long revision) {
        delayedCopies.incrementAndGet();
        random
            .pick(fleet.servers())
            .connect(() -> {})
            .ifPresent(it -> it.submitUnseen(request, revision, TIMEOUT_NANOS, unused -> {}));
      }

      /** Sends the request elsewhere after each silence, until its latest copy is confirmed. */
      private final class Change {
        private final Request request;
        private final long revision;
        private int attempts;
        private boolean isConfirmed;

        Change(Request request, long revision) {
          this.request = request;
          this.revision = revision;
        }

        void attempt() {
          if (isConfirmed) {
            return;
          }
          int attempt = attempts++;
          SimulatedServer server = random.pick(fleet.servers());
          send(server, request, revision, answer -> onAnswer(attempt, answer));
          if (attempt == 0 && random.oneIn(8)) {
            fleet.world().after(random.scaled(MILLIS / 100, 5 * MILLIS), server::pause);
            fleet.world().after(10 * MILLIS + random.below(4 * SECONDS), server::resume);
          }
          long patienceNanos = (Sending.PROMPT_MILLIS + 10) * MILLIS * (1 + attempt);
          fleet.world().after(Math.min(TIMEOUT_NANOS, patienceNanos), this::attempt);
        }

        private void onAnswer(int attempt, Answer answer) {
          refusedAsLate.addAndGet(answer.equals(Sending.MAY_BE_LATE) ? 1 : 0);
          boolean isSuccess = answer instanceof Report || answer instanceof CatalogAnswer;
          if (attempt == attempts - 1 && isSuccess) {
            isConfirmed = true;
            underWay--;
            if (revision != Sending.UNNAMED) {
              fleet.world().after(random.below(10 * SECONDS), () -> release(request, revision));
            }
            flip();
          }
        }
      }
    }

    private void send(
        SimulatedServer server, Request request, long revision, Consumer<Answer> onAnswer) {
      Runnable onLost = () -> onAnswer.accept(new Answer.Unknown("the connection was lost"));
      server
          .connect(onLost)
          .ifPresentOrElse(it -> it.submit(request, revision, TIMEOUT_NANOS, onAnswer), onLost);
    }
  }
}
