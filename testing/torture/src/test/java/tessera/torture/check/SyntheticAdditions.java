package tessera.torture.check;

import static tessera.torture.check.SyntheticRecord.json;
import static tessera.torture.record.Time.SECOND;

import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Ask;
import tessera.torture.record.Entry.Experiment;

/**
 * Adds to a record the experiment with the additions. Its ledger {@code add-a} has the edits 9 and
 * 10, at the times 100 and 200, and the feed's first page has shown them.
 */
final class SyntheticAdditions {
  static final String FEED = "{'boards':'add-*','part':[0,1],'page':2,'after':1}";
  static final String OPS_OF_10 = "[{'op':'remove','path':'/tenth'}]";
  static final String EVENT_1 =
      "{'type':'edit','board':'add-a','seq':1,'n':9,'hash':'h1','time':100,'ops':[]}";
  static final String EVENT_2 =
      "{'type':'edit','board':'add-a','seq':2,'n':10,'hash':'h2','time':200,'ops':%s}"
          .formatted(OPS_OF_10);
  static final String BEFORE_LOSS = "{'before':{'seq':2,'era':'0'}}";

  final Experiment experiment;
  private final SyntheticRecord s;

  SyntheticAdditions(SyntheticRecord s) {
    this.s = s;
    experiment = new Experiment(Experiment.Kind.STAND_INS, s.now);
    ask(Ask.MAKE, "{'app':'json'}", 201, "{}");
    confirm("{'n':9,'boards':{'add-a':[]}}", 1);
    confirm("{'n':10,'ifSeq':1,'boards':{'add-a':%s}}".formatted(OPS_OF_10), 2);
    ask(Ask.READ, "{}", 200, "{'seq':2,'hash':'h2','state':{'last':10},'labels':{}}");
    ask(
        Ask.CHANGES,
        "{'boards':'add-*','part':[0,1],'page':1,'after':0}",
        200,
        "{'events':[{'type':'created','board':'add-a','seq':0,'state':{'last':0}},%s,%s]}"
            .formatted(EVENT_1, EVENT_2));
    s.now += 6 * SECOND;
  }

  /** Exercises each remaining promise, and keeps it. */
  void askHonestly() {
    ask(Ask.PAST, "{'asOf':150}", 200, "{'seq':1,'hash':'h1','state':{'last':9}}");
    ask(Ask.HISTORY, "{'after':0,'item':'/tenth'}", 200, "{'events':[%s]}".formatted(EVENT_2));
    ask(Ask.CHANGES, FEED, 200, "{'events':[]}");
    ask(Ask.LIST, "{'match':'add-*'}", 200, "{'boards':[{'board':'add-a','seq':2,'labels':{}}]}");
    ask(Ask.SEARCH, "{}", 200, "{'settled':true,'matches':[{}]}");
    ask(Ask.VISIT, "{'revokedAt':0}", 401, "{'status':'invalid','reason':'revoked'}");
    ask(Ask.LOST_PAST, BEFORE_LOSS, 410, "{'status':'invalid','reason':'gone'}");
  }

  void confirm(String edit, int seq) {
    ask(Ask.EDIT, edit, 200, "{'status':'confirmed','seqs':{'add-a':%d}}".formatted(seq));
  }

  void ask(Ask ask, String request, int http, String answer) {
    var exchange = s.exchange("s1", http, json(answer));
    s.run.add(new Entry.Asked(experiment, ask, "add-a", json(request), exchange));
  }
}
