package tessera.sim.world;

import static tessera.sim.world.EventQueue.MICROS;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tessera.api.Answer;
import tessera.api.Event;
import tessera.base.ServerId;
import tessera.group.api.Group;
import tessera.group.api.GroupId;
import tessera.group.api.Roster;
import tessera.group.api.View;
import tessera.sim.check.Call;
import tessera.sim.check.Observer;
import tessera.sim.check.ReplicaId;
import tessera.sim.check.Tag;
import tessera.sim.check.Watcher;

/**
 * The record of a simulation: a digest for comparing two runs, the most recent faults for failure
 * reports, and optionally a line of text for every event.
 */
public final class Trace implements Observer {
  private static final int RECENT_FAULTS = 30;
  private static final int MAX_LINE_CHARS = 240;

  private final EventQueue timeline;
  private final @Nullable Consumer<String> lines;
  private final ArrayDeque<String> recentFaults = new ArrayDeque<>();
  private final CRC32C checksum = new CRC32C();
  private long digest;

  Trace(EventQueue timeline, @Nullable Consumer<String> lines) {
    this.timeline = timeline;
    this.lines = lines;
  }

  /** Covers every datagram, disk write, answer and event, each with its time. */
  public long digest() {
    return digest;
  }

  public List<String> recentFaults() {
    return List.copyOf(recentFaults);
  }

  public String now() {
    long micros = timeline.nanos() / MICROS;
    return micros / 1_000_000 + "." + Long.toString(1_000_000 + micros % 1_000_000).substring(1);
  }

  boolean isOn() {
    return lines != null;
  }

  void note(Supplier<String> text) {
    if (lines != null) {
      String line = text.get();
      lines.accept(now() + " " + line.substring(0, Math.min(line.length(), MAX_LINE_CHARS)));
    }
  }

  void mix(byte[] bytes) {
    checksum.reset();
    checksum.update(bytes);
    mix(checksum.getValue());
  }

  private void mix(long value) {
    digest = Long.rotateLeft((digest ^ value) * 0x9e3779b97f4a7c15L, 29) + timeline.nanos();
  }

  @Override
  public void onWriting(ServerId server, byte[] bytes) {
    mix(bytes);
  }

  @Override
  public void onFault(String what) {
    if (recentFaults.size() == RECENT_FAULTS) {
      recentFaults.remove();
    }
    recentFaults.add(now() + " " + what);
    note(() -> "*** " + what);
  }

  @Override
  public void onSent(Call call) {
    note(call::toString);
  }

  @Override
  public void onAnswered(Call call, Answer answer) {
    mix(call.id());
    mix(describe(answer).hashCode());
    note(() -> call + " got " + describe(answer));
  }

  @Override
  public void onWatchAnswered(Watcher watcher, Answer answer) {
    mix(describe(answer).hashCode());
    note(() -> watcher + " after " + watcher.after() + " got " + answer);
  }

  @Override
  public void onShown(Watcher watcher, Event event) {
    mix(watcher.id());
    mix(describe(event).hashCode());
    note(() -> watcher + " sees " + describe(event));
  }

  @Override
  public void onOpened(ReplicaId copy) {
    note(() -> copy + " opens, of " + copy.roster().servers());
  }

  @Override
  public void onMessage(ReplicaId copy, long position, byte[] message) {
    note(() -> copy + " delivers " + position + ": " + message.length + " bytes");
  }

  @Override
  public void onOrderDestroyed(GroupId group, long position, long seq) {
    note(() -> "g" + group.number() + " loses all after position " + position + ", seq " + seq);
  }

  @Override
  public void onView(ReplicaId copy, long position, View view) {
    note(
        () ->
            copy
                + " delivers "
                + position
                + ": view "
                + view.number()
                + " "
                + view.members()
                + (view.configuration().next() == null ? "" : ", bringing in " + view.roster()));
  }

  @Override
  public void onApplied(ReplicaId copy, String board, long seq, Tag edit) {
    note(
        () ->
            copy
                + " applies seq "
                + seq
                + " of "
                + board
                + (edit.equals(Tag.NONE) ? "" : ", " + edit));
  }

  @Override
  public void onHolding(ReplicaId copy, long seq, List<Tag> holds) {
    if (!holds.isEmpty()) {
      note(() -> copy + " holds " + holds + " at seq " + seq);
    }
  }

  @Override
  public void onBelieves(ReplicaId copy, Roster installed) {
    note(() -> copy + " knows " + installed);
  }

  @Override
  public void onIntended(ReplicaId copy, Roster next) {
    note(() -> copy + " intends " + next);
  }

  @Override
  public void onRetired(ReplicaId copy, Roster installed) {
    note(() -> copy + " retires, left out of " + installed);
  }

  @Override
  public void onRestored(ReplicaId copy) {
    note(() -> copy + " restores a snapshot");
  }

  @Override
  public void onStatus(ReplicaId copy, Group.Status status) {
    note(() -> copy + " is " + status);
  }

  // A record prints an array by its identity, which no two runs share.
  private static String describe(Answer answer) {
    if (answer instanceof Answer.Edits edits) {
      return edits.events().stream().map(Trace::describe).toList().toString();
    }
    if (answer instanceof Answer.Cut cut) {
      return cut.boards().stream().map(Trace::describe).toList().toString();
    }
    if (answer instanceof Answer.Past past) {
      return "%s at past seq %d, %s".formatted(past.board(), past.seq(), past.hash());
    }
    return answer instanceof Answer.Found found ? describe(found.snapshot()) : answer.toString();
  }

  private static String describe(Event event) {
    if (event instanceof Event.Edit edit) {
      return "seq " + edit.seq() + " " + edit.hash();
    }
    if (event instanceof Event.Snapshot snapshot) {
      return "a snapshot at seq "
          + snapshot.seq()
          + " "
          + snapshot.hash()
          + describe(snapshot.pending());
    }
    return event instanceof Event.Pending holds
        ? "pending" + describe(holds.pending())
        : event.toString();
  }

  private static String describe(List<Event.Held> pending) {
    return pending.stream()
        .map(held -> " " + Tag.firstIn(held.opsJson()))
        .collect(Collectors.joining());
  }
}
