package tessera.torture.check;

import java.util.Comparator;
import java.util.List;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Command;
import tessera.torture.record.Entry.Fault;
import tessera.torture.record.Entry.Rest;
import tessera.torture.record.Entry.Stage;
import tessera.torture.record.Exchange;

/** Answers the rules' questions about the run's faults and the recorder's own delays. */
final class RunContext {
  static final long NEVER = Long.MAX_VALUE;

  final Entry.Start start;
  final List<Fault> faults;
  final List<Command> commands;
  final List<Rest> rests;
  private final List<Entry> entries;
  private final List<Entry.Late> lates;
  private final List<Entry.Mark> marks;

  RunContext(List<Entry> entries) {
    this.entries = entries;
    start = all(Entry.Start.class).get(0);
    faults = all(Fault.class).stream().sorted(Comparator.comparingLong(Fault::from)).toList();
    lates = all(Entry.Late.class);
    marks = all(Entry.Mark.class);
    commands = all(Command.class);
    rests = all(Rest.class);
  }

  <T extends Entry> List<T> all(Class<T> type) {
    return entries.stream().filter(type::isInstance).map(type::cast).toList();
  }

  long when(Stage stage) {
    return marks.stream()
        .filter(mark -> mark.stage() == stage)
        .mapToLong(Entry.Mark::at)
        .max()
        .orElse(NEVER);
  }

  /** Returns when the cluster was first seen fully recovered after that time, or {@code NEVER}. */
  long nextWhole(long time) {
    return marks.stream()
        .filter(mark -> mark.stage() == Stage.WHOLE && mark.at() > time)
        .mapToLong(Entry.Mark::at)
        .min()
        .orElse(NEVER);
  }

  /** Whether the server may have been dead or paused at some time in the interval. */
  boolean silenced(String server, long from, long to) {
    return faults.stream()
        .anyMatch(f -> f.silencesServers() && f.servers().contains(server) && f.overlaps(from, to));
  }

  /** Whether a request may have found the board deleted. */
  boolean mayBeDeleted(String board, Exchange request) {
    return commands.stream()
        .filter(command -> command.is(Command.DELETE, board))
        .anyMatch(c -> c.exchange().sent() < request.got());
  }

  /** Returns for how much of the interval the recorder itself was stalled. */
  long lateness(long from, long to) {
    return lates.stream()
        .mapToLong(late -> Math.max(0, Math.min(to, late.to()) - Math.max(from, late.from())))
        .sum();
  }

  /** Whether the fault began in a fully recovered cluster, and overlapped no other fault. */
  boolean wasOnlyFault(Fault fault) {
    return marks.stream()
        .filter(mark -> mark.stage() == Stage.WHOLE && mark.at() <= fault.from())
        .anyMatch(m -> faults.stream().filter(f -> f.overlaps(m.at(), fault.to())).count() == 1);
  }
}
