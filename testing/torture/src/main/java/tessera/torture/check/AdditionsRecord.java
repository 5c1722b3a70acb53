package tessera.torture.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tessera.torture.record.Entry.Ask;
import tessera.torture.record.Entry.Asked;
import tessera.torture.record.Entry.SideFault;
import tessera.torture.record.Json;

/** The record of one experiment with the additions to the API, as its rules read it. */
final class AdditionsRecord {
  final Findings findings;
  final Map<String, Ledger> ledgers = new TreeMap<>();
  private final List<Asked> requests;
  private final List<SideFault> faults;

  private AdditionsRecord(List<Asked> requests, RunContext run) {
    var experiment = requests.get(0).experiment();
    this.requests = requests;
    findings = new Findings(experiment.toString());
    faults =
        run.all(SideFault.class).stream().filter(f -> f.experiment().equals(experiment)).toList();
    all(Ask.MAKE).forEach(make -> ledger(make.board()).onMake(make));
    for (var purge : all(Ask.PURGE)) {
      var ledger = ledger(purge.board());
      ledger.purgeAskedAt = Math.min(ledger.purgeAskedAt, purge.exchange().sent());
    }
    all(Ask.EDIT, Ask.REVERT).forEach(this::onEdit);
  }

  static void check(RunContext run, Findings all) {
    run.all(Asked.class).stream()
        .sorted(Comparator.comparingLong(asked -> asked.exchange().got()))
        .collect(groupingBy(Asked::experiment, LinkedHashMap::new, toList()))
        .forEach(
            (experiment, requests) -> {
              var record = new AdditionsRecord(requests, run);
              var catalog = CatalogRules.check(record);
              FeedRules.check(record, catalog);
              PastRules.check(record);
              FinderRules.check(record, catalog);
              PolicyRules.check(record);
              EraRules.check(record);
              all.addAll(record.findings);
            });
  }

  private void onEdit(Asked edit) {
    var seqs = edit.exchange().answer().path("seqs");
    for (String board : seqs.propertyNames()) {
      findings.require(
          Promise.STAND_INS,
          ledger(board).onConfirmed(Json.number(seqs, board), edit),
          "two edits were confirmed at one seq: %s",
          edit.exchange());
    }
  }

  /** The requests of these kinds, in the order of their answers. */
  List<Asked> all(Ask... kinds) {
    var wanted = List.of(kinds);
    return requests.stream().filter(asked -> wanted.contains(asked.ask())).toList();
  }

  Ledger ledger(String board) {
    return ledgers.computeIfAbsent(board, Ledger::new);
  }

  /** Whether a fault whose description begins so overlaps the interval. */
  boolean hadFault(String what, long from, long to) {
    return faults.stream()
        .anyMatch(f -> f.what().startsWith(what) && f.from() <= to && from <= f.to());
  }
}
