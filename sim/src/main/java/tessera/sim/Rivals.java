package tessera.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tessera.api.Answer;
import tessera.base.ServerId;
import tessera.sim.fleet.Layout;
import tessera.sim.fleet.Ops;
import tessera.sim.fleet.Planner;
import tessera.sim.fleet.SimulatedBoard;
import tessera.sim.fleet.SimulatedFleet;
import tessera.sim.fleet.Submission;

/**
 * Measures whichever rivals {@code -Dtessera.ordering} and {@code -Dtessera.multiBoard} choose, on
 * nine simulated servers 1 ms of round trip apart, with the checkers on.
 */
final class Rivals {
  private static final long ADDED_DELAY_NANOS = 350_000;
  private static final int CALLS = 16;
  private static final int PLANNERS = 64;
  private static final List<Integer> PEAK_SIZES =
      List.of(3, 5, 3, 7, 3, 5, 3, 5, 3, 9, 3, 5, 3, 5, 3, 7, 3, 5, 3, 5);
  private static final List<String> COSTS =
      List.of("datagrams_sent_total", "sent_bytes_total", "log_syncs_total");

  private enum Cut {
    /** At any moment. Moves across it keep coming. */
    PLAIN,
    /** Moves across it stop after 400 ms, as if servers that had noticed refused them. */
    NOTICED,
    /** The same, but it is aimed to fall between one move's vote and its outcome. */
    AIMED
  }

  private final SimulatedFleet fleet;
  private final Random random;
  private final List<SimulatedBoard> boards = new ArrayList<>();
  private final List<Submission> sent = new ArrayList<>();

  private Rivals(long seed, List<Integer> sizes) {
    fleet = SimulatedFleet.withSeed(seed, Layout.of(9));
    random = new Random(seed);
    List<ServerId> servers = fleet.serverIds();
    for (int size : sizes) {
      var roster = new ArrayList<>(servers);
      Collections.shuffle(roster, random);
      Collections.swap(roster, 0, roster.indexOf(servers.get(boards.size() % servers.size())));
      ServerId[] members = roster.subList(0, size).toArray(ServerId[]::new);
      boards.add(fleet.createBoard("board-" + (100 + boards.size()), members));
    }
    for (SimulatedBoard board : boards) {
      String[] bookings =
          IntStream.range(0, CALLS)
              .mapToObj(call -> Ops.book("c" + call, "B1", 10L * call, 10L * call + 5))
              .toArray(String[]::new);
      fleet.runUntil(fleet.planner("clerk").submit(board, bookings)::isConfirmed);
    }
    servers.forEach(a -> servers.forEach(b -> fleet.network().delay(a, b, ADDED_DELAY_NANOS)));
    fleet.runFor(Duration.ofSeconds(2));
  }

  static void compare(String what) {
    switch (what) {
      case "ordering" -> {
        for (boolean stray : List.of(false, true)) {
          String where = stray ? "any member" : "sequencer";
          new Rivals(1, PEAK_SIZES).edits("lone, " + where, stray, 150, 2_000, 1);
          new Rivals(1, PEAK_SIZES).edits("dense, " + where, stray, 20_000, 10_000, 1);
          new Rivals(1, List.of(5)).edits("one board, " + where, stray, 2_000, 4_000, 1);
          new Rivals(1, List.of(5)).edits("64 KiB, " + where, stray, 20, 200, CALLS);
        }
      }
      case "moves" -> {
        new Rivals(1, PEAK_SIZES).moves("lone, 2 boards", 2, 20, 500);
        new Rivals(1, PEAK_SIZES).moves("lone, 4 boards", 4, 10, 300);
        new Rivals(1, PEAK_SIZES).moves("lone, 8 boards", 8, 5, 200);
        new Rivals(1, PEAK_SIZES).moves("dense, 2 boards", 2, 1_000, 2_000);
        new Rivals(1, PEAK_SIZES).moves("crowded, 2 boards", 2, 5_000, 3_000);
        new Rivals(1, PEAK_SIZES).races();
      }
      case "partition" -> {
        for (Cut cut : Cut.values()) {
          var tally = new TreeMap<String, Long>();
          LongStream.rangeClosed(1, Long.getLong("tessera.partitions", 10))
              .forEach(seed -> new Rivals(seed, PEAK_SIZES).partition(cut, tally));
          System.out.println(cut + " " + tally);
        }
      }
      default -> throw new IllegalArgumentException("no comparison is called " + what);
    }
  }

  private void edits(String title, boolean stray, double rate, int count, int calls) {
    String[] ops =
        IntStream.range(0, calls)
            .mapToObj(call -> Ops.annotate("c" + call, calls == 1 ? 150 : 4_000))
            .toArray(String[]::new);
    measure(
        title,
        rate,
        count,
        () -> {
          SimulatedBoard board = any(boards);
          return planner(stray ? any(board.roster()) : home(board)).submit(board, ops);
        });
  }

  private void moves(String title, int width, double rate, int count) {
    measure(
        title,
        rate,
        count,
        () -> {
          List<SimulatedBoard> some = some(width);
          return move(some, home(some.get(0)));
        });
  }

  /** Two planners, at two members, change the same call on the same two boards at once. */
  private void races() {
    int races = 300;
    int bothLost = 0;
    for (int race = 0; race < races; race++) {
      List<SimulatedBoard> pair = some(2);
      SimulatedBoard.Part[] parts =
          pair.stream()
              .map(board -> board.part(Ops.annotate("c0", 10)))
              .toArray(SimulatedBoard.Part[]::new);
      Submission one = planner(any(pair.get(0).roster())).submit(parts);
      Submission other = planner(any(pair.get(0).roster())).submit(parts);
      fleet.runUntil(() -> one.isFinal() && other.isFinal());
      fleet.runFor(Duration.ofMillis(20));
      bothLost += one.isConfirmed() || other.isConfirmed() ? 0 : 1;
    }
    System.out.println("both lost " + bothLost + " of " + races + " races");
  }

  /** Less what the fleet spends in as much idle time, on heartbeats. */
  private void measure(String title, double rate, int count, Supplier<Submission> request) {
    long[][] before = costs();
    long startNanos = fleet.world().nanos();
    var waits = new ArrayList<Long>();
    for (int left = count; left > 0; left--) {
      pause(rate);
      long dueNanos = fleet.world().nanos();
      sent.add(request.get().whenOver(unused -> waits.add(fleet.world().nanos() - dueNanos)));
    }
    fleet.runUntil(() -> waits.size() == count);
    fleet.runFor(Duration.ofMillis(50));
    long[][] after = costs();
    fleet.runFor(Duration.ofNanos(fleet.world().nanos() - startNanos));
    long[][] idle = costs();
    double[] each = new double[COSTS.size()];
    double busiestBytes = 0;
    for (int server = 0; server < before.length; server++) {
      for (int cost = 0; cost < each.length; cost++) {
        double spent = 2.0 * after[server][cost] - before[server][cost] - idle[server][cost];
        each[cost] += spent / count;
        busiestBytes = cost == 1 ? Math.max(busiestBytes, spent / count) : busiestBytes;
      }
    }
    Collections.sort(waits);
    System.out.printf(
        Locale.ROOT,
        "%-22s p50 %5.2f p99 %6.2f ms, %6.1f datagrams, %6.0f B, busiest %6.0f B, %5.2f syncs,"
            + " %d failed%n",
        title,
        waits.get(count / 2) / 1e6,
        waits.get(count * 99 / 100) / 1e6,
        each[0],
        each[1],
        busiestBytes,
        each[2],
        sent.stream().filter(edit -> !edit.isConfirmed()).count());
    fleet.settle();
  }

  /**
   * Cuts three servers off for 6 s, under 200 moves, 100 edits and 50 reads a second. It counts the
   * requests from the third second on, each sent to the side that has its first board's majority.
   */
  private void partition(Cut cut, Map<String, Long> tally) {
    var servers = new ArrayList<>(fleet.serverIds());
    Collections.shuffle(servers, random);
    List<ServerId> side = List.copyOf(servers.subList(0, 3));
    var counted = new ArrayList<Map.Entry<String, Submission>>();
    offer(500, side, true, new ArrayList<>());
    if (cut == Cut.AIMED) {
      awaitVoteAcross(side);
    }
    fleet.network().partition(side);
    offer(400, side, true, new ArrayList<>());
    offer(2_100, side, cut == Cut.PLAIN, new ArrayList<>());
    offer(3_000, side, cut == Cut.PLAIN, counted);
    fleet.runFor(Duration.ofMillis(500));
    for (var request : counted) {
      Submission submission = request.getValue();
      Answer first = submission.isAnswered() ? submission.answers().get(0) : null;
      boolean served = first instanceof Answer.Confirmed || first instanceof Answer.Found;
      tally.merge(request.getKey(), 1L, Long::sum);
      tally.merge(request.getKey() + " blocked", served ? 0L : 1L, Long::sum);
    }
    long inDoubt =
        boards.stream()
            .map(board -> planner(memberOn(board, side)).withAttempts(1).read(board))
            .toList()
            .stream()
            .filter(this::isInDoubt)
            .count();
    tally.merge("boards", (long) boards.size(), Long::sum);
    tally.merge("boards in doubt", inDoubt, Long::sum);
    fleet.heal();
    fleet.runUntil(() -> sent.isEmpty() || (sent.removeIf(Submission::isFinal) && sent.isEmpty()));
    fleet.settle();
  }

  private void awaitVoteAcross(List<ServerId> side) {
    fleet.runFor(Duration.ofMillis(20));
    Stream.generate(() -> some(2))
        .limit(1_000)
        .filter(pair -> isOn(pair.get(0), side) != isOn(pair.get(1), side))
        .findFirst()
        .ifPresent(
            pair -> {
              sent.add(move(pair, memberOn(pair.get(0), side)));
              fleet.runUntil(
                  () ->
                      pair.get(1).replicas().stream()
                          .anyMatch(replica -> !replica.holds().isEmpty()));
            });
  }

  private boolean isInDoubt(Submission read) {
    fleet.runUntil(read::isAnswered);
    return !(read.lastAnswer() instanceof Answer.Found);
  }

  private void offer(
      long millis,
      List<ServerId> side,
      boolean alsoAcross,
      List<Map.Entry<String, Submission>> into) {
    long endNanos = fleet.world().nanos() + millis * 1_000_000;
    while (fleet.world().nanos() < endNanos) {
      pause(350);
      List<SimulatedBoard> pair = some(2);
      int draw = random.nextInt(7);
      SimulatedBoard board = draw < 4 ? pair.get(0) : any(pair);
      ServerId via = memberOn(board, side);
      if (draw < 4) {
        boolean across = isOn(board, side) != isOn(pair.get(1), side);
        if (across && !alsoAcross) {
          continue;
        }
        into.add(Map.entry(across ? "crossings" : "moves", move(pair, via)));
      } else if (draw < 6) {
        into.add(Map.entry("edits", planner(via).submit(board, Ops.annotate("c0", 10))));
      } else {
        into.add(Map.entry("reads", planner(via).read(board)));
      }
      sent.add(into.get(into.size() - 1).getValue());
    }
  }

  private static boolean isOn(SimulatedBoard board, List<ServerId> side) {
    return 2 * board.roster().stream().filter(side::contains).count() > board.roster().size();
  }

  private static ServerId memberOn(SimulatedBoard board, List<ServerId> side) {
    return board.roster().stream()
        .filter(server -> side.contains(server) == isOn(board, side))
        .findFirst()
        .orElseThrow();
  }

  /** Its parts collide with nothing. */
  private Submission move(List<SimulatedBoard> some, ServerId via) {
    return planner(via)
        .submit(some.stream().map(SimulatedBoard::part).toArray(SimulatedBoard.Part[]::new));
  }

  private static ServerId home(SimulatedBoard board) {
    return board.sequencer().orElse(board.roster().get(0));
  }

  private Planner planner(ServerId via) {
    return fleet
        .planner("planner-" + random.nextInt(PLANNERS))
        .settling()
        .withAttempts(Integer.MAX_VALUE)
        .via(via);
  }

  private void pause(double rate) {
    fleet.runFor(Duration.ofNanos(Math.round(random.nextExponential() * 1e9 / rate)));
  }

  /** In the order of their names. */
  private List<SimulatedBoard> some(int count) {
    return random
        .ints(0, boards.size())
        .distinct()
        .limit(count)
        .sorted()
        .mapToObj(boards::get)
        .toList();
  }

  private <T> T any(List<T> from) {
    return from.get(random.nextInt(from.size()));
  }

  private long[][] costs() {
    return fleet.servers().stream()
        .map(server -> COSTS.stream().mapToLong(server::metric).toArray())
        .toArray(long[][]::new);
  }
}
