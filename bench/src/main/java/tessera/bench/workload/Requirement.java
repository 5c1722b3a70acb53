package tessera.bench.workload;

import java.util.Locale;

/** A figure that a workload may set a limit to, as in {@code must.longest_wait_ms = 1000}. */
public enum Requirement {
  CONFIRMED_PERCENT("edits confirmed in the surge, in percent of the best rate"),
  REFUSALS_P99_MS("p99 until an edit is refused as overloaded, from the surge's third second, ms"),
  MODEST_P99_MS("p99 of the subjects who are not greedy, from the surge's third second, ms"),
  SPREAD_SECONDS("seconds until no server has over twice its share of the crowd's tokens"),
  FOLLOWED_BOARDS_IN_NEW_VIEWS("boards that it only followed, and that changed their view"),
  VIEWS_PER_SEQUENCED_BOARD("view changes for each board that it sequenced"),
  LATER_VIEWS_PERCENT("view changes from the second fault on, in percent of the first's"),
  FLUSH_DATAGRAMS_PER_BOARD("extra datagrams for each board that it sequenced"),
  FLUSH_SYNCS_PER_BOARD("extra syncs for each board that it sequenced"),
  VIEWS("views installed"),
  UNSTABLE_MIB("MiB held for resending by any server"),
  SENT_BYTES_TIMES("any server's bytes in any second, over its calm mean"),
  WHOLE_AGAIN_SECONDS("seconds until it has caught up"),
  GOODPUT_PERCENT(
      "edits confirmed in the worst 5 s from the fault on, in percent of those offered"),
  LONGEST_WAIT_MS("longest wait, ms"),
  P99_TIMES("p99 over its calm value"),
  BYSTANDERS_P99_TIMES("bystanders' p99 over its calm value"),
  P99_BACK_SECONDS("seconds after the fault until p99 stays within twice its calm value"),
  MEDIAN_FLOORS("median wait over the floor's"),
  P99_MS("p99 of quiet or busy boards, ms"),
  P999_MS("p99.9 of quiet or busy boards, ms"),
  MOVES_P99_MS("p99 of moves, ms"),
  WATCHERS_P99_MS("p99 until watchers see an edit, ms"),
  CPU_MICROS("server CPU per edit, us"),
  RESIDENT_MIB("MiB resident in any server"),
  HIGHEST_RATE("highest rate with p99 under the limit");

  static final String PREFIX = "must.";

  public final String description;

  Requirement(String description) {
    this.description = description;
  }

  public String setting() {
    return PREFIX + name().toLowerCase(Locale.ROOT);
  }

  public boolean isLowerBound() {
    return this == HIGHEST_RATE || this == CONFIRMED_PERCENT || this == GOODPUT_PERCENT;
  }
}
