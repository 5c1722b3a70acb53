package tessera.bench.report;

/** The categories of latency that are reported separately. */
public enum Kind {
  QUIET("quiet boards"),
  BUSY("busy boards"),
  MOVES("moves"),
  WATCHERS("until watchers see it"),
  LATENESS("generator's lateness");

  final String title;

  Kind(String title) {
    this.title = title;
  }
}
