package tessera.torture.check;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.torture.check.Promise.BOARD_LOSS;
import static tessera.torture.check.Promise.CLOCK_JUMPS;
import static tessera.torture.check.Promise.COMPLETE;
import static tessera.torture.check.Promise.CUT_OFF;
import static tessera.torture.check.Promise.DIRECTORY_LOSS;
import static tessera.torture.check.Promise.LONG_PAUSE;
import static tessera.torture.check.Promise.REPLACED;
import static tessera.torture.check.SyntheticRecord.answer;
import static tessera.torture.check.SyntheticRecord.json;
import static tessera.torture.record.Time.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.torture.record.Entry;
import tessera.torture.record.Entry.Action;
import tessera.torture.record.Entry.Experiment;
import tessera.torture.record.Json;
import tools.jackson.databind.node.ObjectNode;

class DoctoredExperimentsTest extends DoctoredRecordFixture {
  private Experiment experiment = new Experiment(Experiment.Kind.LONG_PAUSE, 0);

  /** How far a loss has put {@code seq} ahead of the list. */
  private long skipped;

  @Test
  void anHonestLossPasses() {
    loseAfter(1);
    confirm(4, 2);
    confirm(4, 2);
    send(5, 504, answer("unknown", ""), "a");
    send(6, 503, answer("refused", "no_majority"), "a");
    step(Action.WRONG_COMMAND, 409, answer("invalid", "not_possible"));
    status("['s4','s5','s6']");
    retried(60 * SECOND, 200, json("{}"));
    readBack("a", "a", "[1,4]");
    readBack("a", "a", "[1,4,5]");
    var checker = new Checker(s.write(folder), true);
    assertThat(checker.passed()).as(checker.report()).isTrue();
    assertThat(checker.findings.tests(BOARD_LOSS)).isPositive();
  }

  @Test
  void anEditThatIsAppliedAgainAfterAPause() {
    begin(LONG_PAUSE);
    confirm(1, 1);
    confirm(2, 2);
    send(1, 0, answer("lost", ""), "a");
    readBack("a", "a", "[1,2,1]");
    caught(LONG_PAUSE, "applied twice, at 1 and 3");
  }

  @Test
  void aWaitingEditWithAnotherOutcome() {
    begin(LONG_PAUSE);
    send(1, 409, answer("rejected", "held"), "a");
    send(1, 409, answer("rejected", "aborted"), "a");
    readBack("a", "a", "[]");
    caught(LONG_PAUSE, "two outcomes");
  }

  @Test
  void aWaitingEditThatIsRefusedAndApplied() {
    begin(LONG_PAUSE);
    send(1, 503, answer("refused", "catching_up"), "a");
    readBack("a", "a", "[1]");
    caught(LONG_PAUSE, "turned away");
  }

  @Test
  void halfOfAMultiBoardEdit() {
    begin(CLOCK_JUMPS);
    s.run.add(
        new Entry.Step(
            experiment, Action.MAKE, "b", json("{}"), s.exchange("s1", 201, json("{}"))));
    send(1, 504, answer("unknown", ""), "a", "b");
    readBack("a", "a", "[1]");
    readBack("b", "b", "[]");
    caught(CLOCK_JUMPS, "only some boards");
  }

  @Test
  void editsThatStayExpiredOnceTheClocksAreRight() {
    begin(CLOCK_JUMPS);
    retried(SECOND, 400, answer("invalid", "expired"));
    caught(CLOCK_JUMPS, "not working within a minute");
  }

  @Test
  void aRecoveryThatTakesOverAMinute() {
    begin(CLOCK_JUMPS);
    retried(61 * SECOND, 200, json("{}"));
    caught(CLOCK_JUMPS, "not working within a minute");
  }

  @Test
  void aLossOfWhatASurvivorHeld() {
    loseAfter(2);
    readBack("a", "a", "[1]");
    caught(BOARD_LOSS, "lost more than the suffix after 2");
  }

  @Test
  void aLostEditThatTheSurvivorHadLoggedAtAnotherSeqPasses() {
    loseAfter(1);
    confirm(4, 3);
    readBack("a", "a", "[1,3,4]");
    var checker = new Checker(s.write(folder), true);
    assertThat(checker.passed()).as(checker.report()).isTrue();
  }

  @Test
  void anEditOfTheSurvivorThatIsConfirmedAgainUnderItsNewNumberPasses() {
    loseAfter(1);
    confirm(2, 2);
    skipped++;
    confirm(4, 3);
    readBack("a", "a", "[1,2,4]");
    var checker = new Checker(s.write(folder), true);
    assertThat(checker.passed()).as(checker.report()).isTrue();
  }

  @Test
  void aNewEditThatIsConfirmedOneTooLow() {
    loseAfter(1);
    confirm(4, 2);
    skipped++;
    readBack("a", "a", "[1,4]");
    caught(BOARD_LOSS, "lacks a confirmed edit at 1");
  }

  @Test
  void anEditThatIsConfirmedAtTheSeqOfALostOne() {
    loseAfter(1);
    skipped = 0;
    confirm(4, 2);
    readBack("a", "a", "[1,4]");
    caught(BOARD_LOSS, "seq 2 of a is also edit 2");
  }

  @Test
  void aLostEditThatReturnsAlthoughItWasSentAfterTheSurvivorDied() {
    loseAfter(1, 2);
    confirm(4, 3);
    readBack("a", "a", "[1,3,4]");
    caught(BOARD_LOSS, "lacks a confirmed edit at 3");
  }

  @Test
  void editsThatOnlyChangePlacesAreNoTest() {
    loseAfter(1);
    readBack("a", "a", "[1,3,2]");
    caught(COMPLETE, "lost no edit");
  }

  @Test
  void aLostEditThatReturnsAfterANewOne() {
    loseAfter(1);
    confirm(4, 2);
    readBack("a", "a", "[1,4,2]");
    caught(BOARD_LOSS, "lacks a confirmed edit at 2");
  }

  @Test
  void aLostEditThatTakesTheSeqOfOneThatASurvivorHeld() {
    loseAfter(1);
    readBack("a", "a", "[3]");
    caught(BOARD_LOSS, "lacks a confirmed edit at 3");
  }

  @Test
  void aLossFromTheMiddle() {
    loseAfter(1);
    confirm(4, 2);
    readBack("a", "a", "[1,4,3]");
    caught(BOARD_LOSS, "lost more than the suffix after 3");
  }

  @Test
  void aLossOfAnEditThatWasConfirmedAfterwards() {
    loseAfter(1);
    confirm(4, 2);
    readBack("a", "a", "[1]");
    caught(BOARD_LOSS, "lacks a confirmed edit at 2");
  }

  @Test
  void aServerThatKeepsTheLostSuffix() {
    loseAfter(1);
    confirm(4, 2);
    readBack("a", "a", "[1,2]");
    readBack("a", "a", "[1,4]");
    caught(BOARD_LOSS, "two histories");
  }

  @Test
  void aLossThatLosesNothingIsNoTest() {
    loseAfter(1);
    readBack("a", "a", "[1,2,3]");
    caught(COMPLETE, "lost no edit");
  }

  @Test
  void aBoardThatIsNeverReadBack() {
    begin(BOARD_LOSS);
    caught(COMPLETE, "never read back");
  }

  @Test
  void aNewBoardThatIsAnOldOne() {
    begin(DIRECTORY_LOSS);
    readBack("a", "rotterdam", "[]");
    caught(DIRECTORY_LOSS, "a is really rotterdam");
  }

  @Test
  void aSurvivingBoardThatStaysUnknown() {
    begin(DIRECTORY_LOSS);
    step(Action.LAST_READ, 404, answer("invalid", "no_such_board"));
    caught(DIRECTORY_LOSS, "a is not served");
  }

  @Test
  void aSurvivingBoardThatIsMadeAgain() {
    begin(DIRECTORY_LOSS);
    step(Action.MAKE_RIVAL, 201, json("{}"));
    caught(DIRECTORY_LOSS, "made again");
  }

  @Test
  void aTokenThatReadsAnotherBoard() {
    begin(DIRECTORY_LOSS);
    step(Action.READ_FORBIDDEN, 200, json("{}"));
    caught(DIRECTORY_LOSS, "another board's token");
  }

  @Test
  void aLossThatIsAcceptedOfAWorkingBoard() {
    begin(CUT_OFF);
    step(Action.WRONG_COMMAND, 200, json("{'applied':true}"));
    caught(CUT_OFF, "was not refused");
  }

  @Test
  void aLossOfAWorkingBoardThatIsNeverAnswered() {
    begin(CUT_OFF);
    step(Action.WRONG_COMMAND, 0, answer("lost", ""));
    caught(CUT_OFF, "was not refused");
  }

  @Test
  void anEditThatAnErasureLeftHalfAppliedPasses() {
    begin(CUT_OFF);
    step(Action.COMMAND, 200, json("{'applied':true}"));
    send(1, 504, answer("unknown", ""), "a", "b");
    salvageWithoutB();
    var checker = new Checker(s.write(folder), true);
    assertThat(checker.passed()).as(checker.report()).isTrue();
  }

  @Test
  void anEditThatWasHalfAppliedBeforeAnErasureWasOrdered() {
    begin(CUT_OFF);
    send(1, 504, answer("unknown", ""), "a", "b");
    s.now += SECOND;
    step(Action.COMMAND, 200, json("{'applied':true}"));
    salvageWithoutB();
    caught(CUT_OFF, "only some boards");
  }

  @Test
  void aConfirmedEditThatAnErasureLeftHalfApplied() {
    begin(CUT_OFF);
    step(Action.COMMAND, 200, json("{'applied':true}"));
    send(1, 200, json("{'status':'confirmed','seqs':{'a':1,'b':1}}"), "a", "b");
    salvageWithoutB();
    caught(CUT_OFF, "only some boards");
  }

  @Test
  void aWorkingBoardThatIsErased() {
    begin(CUT_OFF);
    send(1, 404, answer("invalid", "no_such_board"), "a");
    caught(CUT_OFF, "a board was denied");
  }

  @Test
  void anIsolatedBoardThatIsNotSetAside() {
    begin(CUT_OFF);
    step(Action.SALVAGE, 0, answer("lost", ""));
    caught(CUT_OFF, "was not set aside");
  }

  @Test
  void copiesThatAllLackAConfirmedEdit() {
    begin(CUT_OFF);
    confirm(1, 1);
    confirm(2, 2);
    step(Action.SALVAGE, 200, json("{'state':{'list':[1]}}"));
    step(Action.SALVAGE, 200, json("{'state':{'list':[]}}"));
    caught(CUT_OFF, "lacks a confirmed edit at 2");
  }

  @Test
  void aStatusThatIgnoresAWorkingReplica() {
    begin(CUT_OFF);
    status("['s5','s6']");
    caught(CUT_OFF, "status calls a working board");
  }

  @Test
  void aReadAmidTheFaultsThatShowsAFork() {
    showAmidTwoEdits("{'owed':0}", "{'seq':1,'state':{'list':[2]}}");
    caught(REPLACED, "has two histories");
  }

  @Test
  void aReadAmidTheFaultsThatLacksAConfirmedEdit() {
    showAmidTwoEdits("{'owed':2}", "{'seq':1,'state':{'list':[1]}}");
    caught(REPLACED, "is shown older");
  }

  @Test
  void aLibrarysCopyThatGoesBack() {
    showAmidTwoEdits("{'atLeast':2}", "{'seq':1,'state':{'list':[1]}}");
    caught(REPLACED, "is shown older");
  }

  @Test
  void aLibrarysCopyThatHadAnotherHash() {
    showAmidTwoEdits("{}", "{'seq':1,'state':{'list':[1]},'mismatches':1}");
    caught(REPLACED, "had diverged");
  }

  @Test
  void aLibrarysEditsOutOfOrder() {
    begin(REPLACED);
    for (int n = 1; n <= 2; n++) {
      var edit = json("{'library':'java','n':%d,'boards':{'a':[]}}".formatted(n));
      var outcome = json("{'status':'confirmed','seqs':{'a':%d}}".formatted(3 - n));
      s.run.add(new Entry.Step(experiment, Action.EDIT, "", edit, s.exchange("java", 0, outcome)));
    }
    readBack("a", "a", "[2,1]");
    caught(REPLACED, "edit 1 of java was overtaken");
  }

  @Test
  void anEditBeforeTheOneThatItFollows() {
    begin(REPLACED);
    confirm(1, 2);
    var edit = json("{'n':2,'follows':1,'boards':{'a':[]}}");
    var outcome = json("{'status':'confirmed','seqs':{'a':1}}");
    s.run.add(new Entry.Step(experiment, Action.EDIT, "", edit, s.exchange("s1", 0, outcome)));
    readBack("a", "a", "[2,1]");
    caught(REPLACED, "edit 2 does not follow edit 1");
  }

  private void showAmidTwoEdits(String demands, String shown) {
    begin(REPLACED);
    confirm(1, 1);
    confirm(2, 2);
    var read = s.exchange("s1", 200, json(shown));
    s.run.add(new Entry.Step(experiment, Action.SHOWN, "a", json(demands), read));
    readBack("a", "a", "[1,2]");
  }

  /** Begins an experiment with the one board {@code a}. */
  private void begin(Promise promise) {
    experiment = new Experiment(Experiment.Kind.valueOf(promise.name()), s.now);
    step(Action.MAKE, 201, json("{}"));
  }

  /** The salvaged copy of {@code a} holds edit 1, and the board {@code b} does not. */
  private void salvageWithoutB() {
    var made = s.exchange("s1", 201, json("{}"));
    s.run.add(new Entry.Step(experiment, Action.MAKE, "b", json("{}"), made));
    step(Action.SALVAGE, 200, json("{'state':{'list':[1]}}"));
    readBack("b", "b", "[]");
  }

  /** Confirms three edits, of which a survivor holds so many. */
  private void loseAfter(int keptSeq) {
    loseAfter(keptSeq, 3);
  }

  /** Confirms edits 1 to 3. The survivor is killed once {@code lastSentToSurvivor} is confirmed. */
  private void loseAfter(int keptSeq, int lastSentToSurvivor) {
    begin(BOARD_LOSS);
    long killedAt = 0;
    for (int n = 1; n <= 3; n++) {
      confirm(n, n);
      killedAt = n == lastSentToSurvivor ? ++s.now : killedAt;
    }
    s.run.add(new Entry.Loss(experiment, "a", keptSeq, killedAt, ++s.now));
    skipped = 1L << 40;
  }

  private void confirm(int n, int place) {
    send(n, 200, json("{'status':'confirmed','seqs':{'a':%d}}".formatted(skipped + place)), "a");
  }

  private void send(int n, int http, ObjectNode answer, String... boards) {
    var edit = Json.object().put("n", n);
    List.of(boards).forEach(edit.putObject("boards")::putArray);
    s.run.add(new Entry.Step(experiment, Action.EDIT, "", edit, s.exchange("s1", http, answer)));
  }

  private void step(Action action, int http, ObjectNode answer) {
    s.run.add(new Entry.Step(experiment, action, "a", json("{}"), s.exchange("s1", http, answer)));
  }

  private void status(String silent) {
    String trouble = "{'board':'a','problem':'no_majority','roster':['s4','s5','s6']}";
    step(Action.STATUS, 200, json("{'silent':%s,'troubles':[%s]}".formatted(silent, trouble)));
  }

  private void retried(long after, int http, ObjectNode answer) {
    var last = s.exchange("s1", http, answer);
    s.run.add(new Entry.Retried(experiment, "a jump", last.sent() - after, List.of(last)));
  }

  private void readBack(String board, String name, String list) {
    var read = json("{'state':{'name':'%s','list':%s}}".formatted(name, list));
    read.put("seq", skipped + read.path("state").path("list").size());
    s.run.add(
        new Entry.Step(
            experiment, Action.LAST_READ, board, json("{}"), s.exchange("s1", 200, read)));
  }
}
