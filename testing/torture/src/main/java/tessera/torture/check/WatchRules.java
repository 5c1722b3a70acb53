package tessera.torture.check;

import static tessera.torture.check.Promise.VIEWS;
import static tessera.torture.check.Promise.WATCH;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tessera.torture.record.Entry;
import tessera.torture.record.Exchange;
import tessera.torture.record.Json;
import tessera.torture.record.Time;

/** Follows each watch of a board, event by event. */
final class WatchRules {
  /** The state of one watch. */
  static final class Stream {
    final Entry.Watch watch;
    long seq;
    long endedAt = RunContext.NEVER;
    long toldEndedAt = RunContext.NEVER;
    private long view = Json.ABSENT;
    private long announcedView = Json.ABSENT;
    private boolean unwatched;
    private @Nullable Exchange answer;
    private final TreeMap<Long, Boolean> stalledSince =
        new TreeMap<>(Map.of(Long.MIN_VALUE, false));

    private Stream(Entry.Watch watch) {
      this.watch = watch;
      seq = watch.after();
    }

    boolean openThroughout(long from, long to) {
      return answer != null && answer.is("ok") && answer.got() <= from && to <= endedAt;
    }

    boolean stalledAt(long time) {
      return stalledSince.floorEntry(time).getValue();
    }

    @Override
    public String toString() {
      return "%swatch %d on %s (asked at %s, after %d)"
          .formatted(
              watch.local() ? "local " : "",
              watch.watch(),
              watch.server(),
              Time.show(watch.at()),
              watch.after());
    }
  }

  private final Findings findings;
  private final Map<Long, Stream> streams = new LinkedHashMap<>();

  WatchRules(Findings findings) {
    this.findings = findings;
  }

  Collection<Stream> streams() {
    return streams.values();
  }

  void onWatch(Entry.Watch watch) {
    streams.put(watch.watch(), new Stream(watch));
  }

  Entry.Watch onAnswer(Entry.WatchAnswer answer) {
    var stream = stream(answer.watch());
    stream.answer = answer.exchange();
    return stream.watch;
  }

  void onEnd(Entry.WatchEnd end) {
    var stream = stream(end.watch());
    stream.endedAt = Math.min(stream.endedAt, end.at());
    stream.unwatched |= end.unwatched();
  }

  Entry.Watch onEvent(Entry.Event entry) {
    var stream = stream(entry.watch());
    var event = entry.event();
    long seq = Json.number(event, "seq");
    long view = Json.number(event, "view");
    findings.require(WATCH, !stream.unwatched, "%s went on after unwatch: %s", stream, event);
    if (stream.toldEndedAt != RunContext.NEVER) {
      findings.require(Promise.ENDED, false, "%s went on after ended: %s", stream, event);
    }
    switch (Json.text(event, "type")) {
      case "ended" -> {
        stream.toldEndedAt = entry.at();
        stream.endedAt = Math.min(stream.endedAt, entry.at());
      }
      case "snapshot" -> {
        findings.require(
            WATCH,
            seq >= stream.seq,
            "%s went back from %s to a snapshot at %s",
            stream,
            stream.seq,
            seq);
        stream.seq = seq;
      }
      case "edit" -> {
        findings.require(
            WATCH,
            stream.seq != Json.ABSENT && seq == stream.seq + 1,
            "%s went from seq %s to %s",
            stream,
            stream.seq,
            seq);
        stream.seq = seq;
      }
      case "view" -> {
        findings.require(
            VIEWS,
            seq == stream.seq && view > stream.announcedView,
            "%s, at seq %s and told of view %s, got %s",
            stream,
            stream.seq,
            stream.announcedView,
            event);
        stream.announcedView = view;
      }
      case "stalled" -> stream.stalledSince.put(entry.at(), true);
      case "live" -> stream.stalledSince.put(entry.at(), false);
      default -> {}
    }
    if (view != Json.ABSENT) {
      findings.require(
          VIEWS,
          view >= stream.view,
          "%s went back from view %s to %s at seq %s",
          stream,
          stream.view,
          view,
          seq);
      stream.view = view;
    }
    return stream.watch;
  }

  /** A local watch is {@code invalid} exactly where the server is not on the roster. */
  void checkLocal(Rosters rosters) {
    long deleted =
        rosters.deletions().stream().mapToLong(Exchange::sent).min().orElse(RunContext.NEVER);
    for (var stream : streams.values()) {
      var answer = stream.answer;
      if (!stream.watch.local() || answer == null || answer.undecided() || answer.got() > deleted) {
        continue;
      }
      var pinned = rosters.during(answer.sent(), answer.got()).fixed();

      if (!pinned.isEmpty()) {
        findings.require(
            WATCH,
            answer.is("ok") == pinned.contains(answer.server()),
            "%s, with the roster %s: %s",
            stream,
            pinned,
            answer);
      }
    }
  }

  private Stream stream(long id) {
    return Objects.requireNonNull(streams.get(id), "the record lacks the start of a watch");
  }
}
