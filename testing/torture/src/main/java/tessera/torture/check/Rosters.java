package tessera.torture.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tessera.torture.record.Entry.Command;
import tessera.torture.record.Exchange;
import tessera.torture.record.Time;

/**
 * Infers which servers can have held a board at a given time. No client sees a roster change
 * directly. But the record has the times when no board was moving, and between two of those every
 * added server appears in a view.
 */
final class Rosters {
  /**
   * What is known about the roster during an interval.
   *
   * @param holders every server that can have been on the roster
   * @param size the smallest size that the roster can have had
   * @param fixed the roster, if it is pinned and no command affected it; otherwise empty
   */
  record Span(Set<String> holders, int size, List<String> fixed) {
    int majority() {
      return size / 2 + 1;
    }

    /** Whether these servers were a majority of every roster that it can have had. */
    boolean hasMajorityAmong(Collection<String> servers) {
      return size - holders.stream().filter(holder -> !servers.contains(holder)).count()
          >= majority();
    }

    /** Whether the roster stayed the same, and so equals {@code holders}. */
    boolean isStill() {
      return holders.size() == size;
    }
  }

  private record Moment(long at, List<String> roster, long view, List<String> away) {}

  private final BoardRecord board;
  private final List<Moment> moments = new ArrayList<>();
  private final List<Command> commands;
  private final Moment initial;

  /** When the board was last ordered deleted, or never. */
  private final long end;

  Rosters(BoardRecord board) {
    this.board = board;
    var run = board.run;
    var pinned = board.founding.pinned();
    initial = new Moment(0, pinned, -1, List.of());

    end =
        run.commands.stream()
            .filter(c -> c.is(Command.DELETE, board.id))
            .mapToLong(c -> c.exchange().got())
            .max()
            .orElse(RunContext.NEVER);
    commands = run.commands.stream().filter(command -> command.exchange().sent() <= end).toList();
    for (var rest : run.rests) {
      var atRest = rest.boards().get(board.id);
      if (atRest != null) {
        moments.add(new Moment(rest.at(), atRest.roster(), atRest.view(), rest.away()));
      }
    }
  }

  /** Whether every server had listed the board by then, and it was not deleted. */
  boolean wasKnown(long time) {
    return time < end && !moments.isEmpty() && moments.get(0).at <= time;
  }

  /** Every sending of the command to delete the board. */
  List<Exchange> deletions() {
    return commands.stream()
        .filter(c -> c.is(Command.DELETE, board.id))
        .map(Command::exchange)
        .toList();
  }

  Span during(long from, long to) {
    return span(last(moment -> moment.at <= from), first(moment -> moment.at >= to));
  }

  Span ofView(long view) {
    return span(last(moment -> moment.view < view), first(moment -> moment.view >= view));
  }

  private Span span(Moment before, @Nullable Moment after) {
    long to = after == null ? end : after.at;
    var holders = new TreeSet<>(before.roster);
    holders.addAll(after == null ? board.founding.placedSince(before.at) : after.roster);
    holders.addAll(
        board.views.membersBetween(before.view, after == null ? RunContext.NEVER : after.view));
    int size = sizeAt(before.at);
    boolean touched = false;
    for (var command : commands) {
      long sent = command.exchange().sent();
      if (before.at <= sent && sent <= to) {
        size = command.is(Command.RESIZE, board.id) ? Math.min(size, command.replicas()) : size;
        touched |= touches(command, before.roster);
      }
    }
    // A server that replaces a drained one is not pinned, and may be replaced automatically.
    boolean loose = wasTouched(before.at) && holders.size() > size;
    return new Span(
        holders, size, touched || loose || initial.roster.isEmpty() ? List.of() : before.roster);
  }

  /** Whether placement may name these servers. A server's copy of it may be of any age. */
  boolean allows(List<String> placed, long at) {
    return initial.roster.isEmpty() || initial.roster.containsAll(placed) || wasTouched(at);
  }

  private boolean wasTouched(long time) {
    return commands.stream()
        .anyMatch(c -> c.exchange().sent() < time && touches(c, initial.roster));
  }

  private boolean touches(Command command, List<String> roster) {
    return command.is(Command.RESIZE, board.id) || roster.stream().anyMatch(command::withdraws);
  }

  /** A board that may be moving as the run ends has its size judged at rest, if it ever was. */
  boolean endsAtItsSize() {
    boolean mayMove = initial.roster.isEmpty() || wasTouched(end);
    return (mayMove && !moments.isEmpty()) || board.founding.lastRoster().size() == sizeAt(end);
  }

  private int sizeAt(long time) {
    return size(commands, board.id, time, board.founding.size());
  }

  /** The size that a board had last been told to have. */
  static int size(List<Command> commands, String board, long time, int first) {
    return commands.stream()
        .filter(
            c -> c.is(Command.RESIZE, board) && c.exchange().is("ok") && c.exchange().got() < time)
        .reduce((earlier, later) -> later)
        .map(Command::replicas)
        .orElse(first);
  }

  void check() {
    var fixed = new ArrayList<>(initial.roster);
    long since = initial.at;
    for (var moment : moments) {
      fixed.removeIf(
          server ->
              commands.stream()
                  .anyMatch(c -> c.exchange().sent() < moment.at && c.withdraws(server)));
      var dead = initial.roster.isEmpty() ? moment.away : List.<String>of();
      FleetRules.checkRest(
          board.run, board.findings, moment.at, moment.roster, sizeAt(moment.at), dead);
      board.findings.require(
          Promise.ROSTERS,
          fixed.stream().filter(server -> !moment.roster.contains(server)).count()
              <= shrinkage(since, moment.at),
          "pinned to %s, it had moved unasked to %s by %s",
          fixed,
          moment.roster,
          Time.show(moment.at));
      fixed.retainAll(moment.roster);
      since = moment.at;
    }
  }

  /** How many servers the resizes of that time can have taken off the roster. */
  private int shrinkage(long from, long to) {
    int largest = sizeAt(from);
    int taken = 0;
    for (var command : commands) {
      var exchange = command.exchange();
      if (command.is(Command.RESIZE, board.id) && from <= exchange.got() && exchange.sent() < to) {
        taken += Math.max(0, largest - command.replicas());
        largest = exchange.is("ok") ? command.replicas() : Math.max(largest, command.replicas());
      }
    }
    return taken;
  }

  private Moment last(Predicate<Moment> test) {
    return moments.stream().filter(test).reduce(initial, (earlier, later) -> later);
  }

  private @Nullable Moment first(Predicate<Moment> test) {
    return moments.stream().filter(test).findFirst().orElse(null);
  }
}
