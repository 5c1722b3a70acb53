package tessera.torture.check;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.torture.check.SyntheticRecord.answer;
import static tessera.torture.check.SyntheticRecord.book;
import static tessera.torture.check.SyntheticRecord.json;
import static tessera.torture.check.SyntheticRecord.rejection;
import static tessera.torture.record.Time.SECOND;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Fault;

/** Tests that the checker accepts everything that the contract allows, however odd it looks. */
class HonestRecordTest {
  @TempDir Path folder;
  private final SyntheticRecord s = new SyntheticRecord();

  @Test
  void aHardButHonestRunTestsAndKeepsEveryPromise() throws Exception {
    var first = s.booking(s.north);
    var confirmation = s.confirm("s1", first);
    s.send("s4", first, answer("refused", "catching_up"));
    s.send("s2", first, confirmation);
    s.send("s2", s.draft(book("rival", 1), s.north), rejection("overlap", s.north, 1));
    s.north.read("s3", 0, 0);
    s.north.page(0, 5, s.north.history);
    s.send("s1", s.booking(s.north).put("at", 0), answer("invalid", "expired"));

    // A server may refuse for a moment, with no fault to be seen.
    for (int i = 0; i < 5; i++) {
      s.send("s4", s.booking(s.north), answer("refused", "catching_up"));
    }

    // Of two edits that end unknown, one takes effect.
    var lucky = s.booking(s.north);
    s.send("s1", lucky, answer("unknown", ""));
    s.send("s1", s.booking(s.north), answer("unknown", ""));
    s.north.install("['s1','s2']");
    s.north.apply(lucky);

    // A cut taken while a move is under way lacks all of it.
    var move = s.booking(s.north, s.south);
    s.send("s1", move, answer("unknown", ""));
    s.send("s2", s.booking(s.south), answer("rejected", "held"));
    s.north.apply(move);
    s.cut(2, 0);
    s.south.listAsPending(s.south.read("s3", 0, 0), move);
    s.south.apply(move);
    s.north.read("s2");
    s.cut(3, 1);

    s.fault(
        Fault.PARTITION,
        List.of("s3"),
        () -> {
          s.send("s3", s.booking(s.north), answer("unknown", ""));
          s.send("s3", first, confirmation);
          List.of(s.north, s.south, s.east).forEach(b -> b.tell(2, json("{'type':'stalled'}")));
          s.now += 4 * SECOND;
          s.send("s3", s.booking(s.north), answer("refused", "no_majority"));
          for (int i = 0; i < 5; i++) {
            s.confirm("s4", s.booking(s.north));
          }
          s.now += 4 * SECOND;
        });
    List.of(s.north, s.south, s.east).forEach(b -> b.tell(2, json("{'type':'live'}")));
    s.fault(
        Fault.PARTITION,
        List.of("s2", "s3"),
        () ->
            s.fault(
                Fault.WIPE,
                List.of("s2"),
                () -> s.send("s3", s.booking(s.north), answer("refused", "no_majority"))));

    s.send("s1", s.booking(s.north), answer("refused", "overloaded"));
    s.backUp(s.north.seq(), s.south.seq()).put("view", 0);
    s.fault(Fault.ROTATION, List.of(), () -> s.confirm("s1", s.booking(s.north)));
    s.fault(
        Fault.STOP,
        List.of("s4"),
        () -> {
          s.now += 2 * SECOND;
          s.send("s4", s.booking(s.north), answer("refused", "catching_up"));
        });

    runTheFleet();
    new SyntheticAdditions(s).askHonestly();
    for (var kind : Entry.Experiment.Kind.values()) {
      var experiment = new Entry.Experiment(kind, s.now);
      var read = s.exchange("s1", 200, json("{'state':{'name':'a','list':[]}}"));
      s.run.add(new Entry.Step(experiment, Entry.Action.LAST_READ, "a", json("{}"), read));
    }

    var checker = new Checker(s.write(folder), true);

    assertThat(checker.report()).doesNotContain("untested", "BROKEN").endsWith("PASSED\n");
    var svg = new ByteArrayInputStream(checker.timeline().getBytes(StandardCharsets.UTF_8));
    var tips =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(svg)
            .getElementsByTagName("title");
    assertThat(tips.item(0).getTextContent()).startsWith("partition [[s3], [s1, s2, s4]]");
  }

  @Test
  void anOldStateMayStillHoldAMoveThatHasBeenConfirmed() {
    var move = s.booking(s.north, s.south);
    s.confirm("s1", move);
    s.south.listAsPending(s.south.read("s3", 0, 0), move);

    assertThat(new Checker(s.write(folder), true).passed()).isTrue();
  }

  @Test
  void historyMayEndBeforeAnEditThatIsNotYetConfirmed() {
    var edit = s.booking(s.north);
    Runnable meanwhile =
        () -> {
          s.north.apply(edit);
          s.north.page(0, 5, List.of());
        };
    s.send("s1", edit, meanwhile, json("{'status':'confirmed','seqs':{'north':1}}"));
    s.north.page(1, 5, List.of());

    assertThat(new Checker(s.write(folder), true).passed()).isTrue();
  }

  @Test
  void aPausedServerMayAnswerLate() {
    s.fault(Fault.PAUSE, List.of("s1"), this::answerAfterEightSeconds);

    assertThat(new Checker(s.write(folder), true).passed()).isTrue();
  }

  @Test
  void aCopyThatIsSettledUnderWayMayEndAsUnknown() {
    s.overtakeDuringADrain(SECOND);

    assertThat(new Checker(s.write(folder), true).passed()).isTrue();
  }

  @Test
  void aBoardWithAnUnprovenReplicaMayWaitForAnotherToStart() {
    s.rest(SyntheticRecord.ROSTER);
    s.restartUnseen("s1");
    s.now += 9 * SECOND;
    s.restartUnseen("s3");
    for (int i = 0; i < 7; i++) {
      s.now += SECOND;
      s.send("s2", s.booking(s.north), answer("refused", "no_majority"));
    }

    assertThat(new Checker(s.write(folder), true).passed()).isTrue();
  }

  @Test
  void theRecordersOwnLatenessIsNotHeldAgainstAServer() {
    s.run.add(new Entry.Late(s.now + SECOND, s.now + 4 * SECOND));
    answerAfterEightSeconds();

    assertThat(new Checker(s.write(folder), true).passed()).isTrue();
  }

  @Test
  void aLateAnswerCanBeReportedWithoutFailing() {
    answerAfterEightSeconds();

    assertThat(new Checker(s.write(folder), false).report()).contains("slow", "PASSED");
  }

  @Test
  void faultsListedBySomebodyElseCount() throws IOException {
    answerAfterEightSeconds();
    var record = s.write(folder);
    long start = new RunContext(record.readRun()).start.unixMs();
    assertThat(new Checker(record, true).passed()).isFalse();

    var fault =
        json("{'kind':'power-loss','servers':['s1']}")
            .put("fromMs", start + 2_000)
            .put("toMs", start + 3_000);
    Files.writeString(record.faultsFile(), fault + "\n");

    assertThat(new Checker(record, true).passed()).isTrue();
  }

  private void runTheFleet() {
    s.rest(SyntheticRecord.ROSTER);
    s.north.report("s1").put("sequencer", "s1").put("view", 50);
    s.north.report("s1").put("sequencer", "s2").put("view", 50);
    s.run.add(
        new Entry.Unsafe(
            "a drain", List.of(409), s.exchange("s1", 409, answer("invalid", "not_possible"))));
    s.removed(503, "[]", "s1");
    s.status(List.of("s3"), List.of());
    s.status(List.of("s3"), List.of("s2"), "s3");
    s.vouch(
        false,
        () -> s.send("s1", s.booking(s.north), answer("refused", "no_majority")),
        () -> s.confirm("s1", s.booking(s.north)));
    s.fault(
        Fault.NO_DIRECTORY,
        List.of("s3"),
        () -> {
          s.now += 9 * SECOND;
          for (int i = 0; i < 5; i++) {
            s.confirm("s4", s.booking(s.north));
          }
        });

    // North grows onto s4, and leaves it again.
    s.command(Entry.Command.RESIZE, "north", 4);
    s.north.install("['s1','s2','s3','s4']");
    s.rest(SyntheticRecord.SERVERS);
    s.command(Entry.Command.RESIZE, "north", 3);
    s.fault(
        Fault.DRAIN,
        List.of("s4"),
        () -> {
          s.command(Entry.Command.DRAIN, "s4", 0);
          s.confirm("s4", s.booking(s.north));
          s.north.install("['s1','s2']");
        });
    s.rest(SyntheticRecord.ROSTER);

    s.delete(s.east, 0, 1, 2);
    s.send("s1", s.booking(s.east, s.north), answer("invalid", "no_such_board"));
  }

  private void answerAfterEightSeconds() {
    s.send("s1", s.booking(s.north), () -> s.now += 8 * SECOND, answer("unknown", ""));
  }
}
