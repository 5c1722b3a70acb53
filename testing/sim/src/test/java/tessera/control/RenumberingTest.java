package tessera.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.SimulatedFleet.A;
import static tessera.sim.fleet.SimulatedFleet.B;
import static tessera.sim.fleet.SimulatedFleet.C;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.BoardSpec;
import tessera.api.DedupWatermarks;
import tessera.api.EditId;
import tessera.api.Event;
import tessera.api.Request;
import tessera.app.ReusedNames;
import tessera.app.State;
import tessera.backup.ArchiveRecords;
import tessera.backup.BackupArchive;
import tessera.backup.BackupManifest;
import tessera.berthplan.BerthPlanApp;
import tessera.board.machine.BoardContent;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardStateMachine;
import tessera.board.machine.DedupTable;
import tessera.board.machine.Timestamps;
import tools.jackson.databind.json.JsonMapper;

/** A booking races an edit that passes the name of its berth to another berth. */
final class RenumberingTest extends NorthScenario {
  private static final String AURORA = book("aurora", "B1", 0, 10);
  private static final String REMOVAL = "{'op':'equip','removeBerths':['B1']}";
  private static final String ADDITION = "{'op':'equip','addBerths':['B1']}";

  private final BerthPlanApp app = new BerthPlanApp();

  @Test
  void aBookingDoesNotGoToAnotherBerthThatHasTakenTheName() {
    beginWithNorthOn(3, A, B, C);
    Request booking = edit(1, AURORA);
    assertThat(ask(edit(2, reuseOfB1(berths())), A)).isInstanceOf(Answer.Confirmed.class);
    fleet.crash(A, B, C);
    fleet.restart(A, B, C);
    fleet.runUntil(
        () -> ask(new Request.Read("north", OptionalLong.empty()), A) instanceof Answer.Found);

    assertThat(((Answer.Rejected) ask(booking, A)).reason()).isEqualTo("changed");
    assertThat(ask(edit(3, AURORA + ",{'op':'equip','ifBerths':" + berths() + "}"), A))
        .isInstanceOf(Answer.Confirmed.class);
  }

  /** The API demands this, although the booking may have been meant for the former berth. */
  @Test
  void aNameThatIsRemovedAndLaterAddedIsTheSameBerthAndStillTakesOneShip() {
    beginWithNorthOn(3, A, B, C);
    Request booking = edit(1, AURORA);
    assertThat(ask(edit(2, REMOVAL), A)).isInstanceOf(Answer.Confirmed.class);
    assertThat(ask(edit(3, ADDITION), A)).isInstanceOf(Answer.Confirmed.class);

    assertThat(ask(booking, A)).isInstanceOf(Answer.Confirmed.class);
    assertThat(((Answer.Rejected) ask(edit(4, book("rival", "B1", 0, 10)), A)).reason())
        .isEqualTo("overlap");
  }

  @ParameterizedTest
  @CsvSource({"12, false", "13, true"})
  void anOlderLogIsReplayedWithoutTheRecord(int format, boolean isRejected) {
    State plan = app.create(json("{'berths':['B1']}"));
    var content = new BoardContent("north", app, plan, 0, BoardContent.Observer.NONE);
    var machine = new BoardStateMachine(content, new DedupTable(), unused -> {});
    machine.adopt(format);
    machine.deliver(message(1, reuseOfB1("['B1']")), 1);

    assertThat(machine.deliver(message(2, AURORA), 2) instanceof Answer.Rejected)
        .isEqualTo(isRejected);
  }

  @ParameterizedTest
  @CsvSource({"13, false", "14, true"})
  void oneOperationRenumbersAQuayFromFormat14On(int format, boolean isTaken) {
    State plan = app.create(json("{'berths':['B1','B2']}"));
    var content = new BoardContent("north", app, plan, 0, BoardContent.Observer.NONE);
    var machine = new BoardStateMachine(content, new DedupTable(), unused -> {});
    machine.adopt(format);
    String swap =
        "{'op':'equip','ifBerths':['B1','B2'],'removeBerths':['B1','B2'],'addBerths':['B2','B1']}";

    assertThat(machine.deliver(message(1, swap), 1) instanceof Answer.Rejected).isEqualTo(!isTaken);
    assertThat(machine.deliver(message(2, AURORA), 2) instanceof Answer.Rejected)
        .isEqualTo(isTaken);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aBackupIsRolledForwardWhereverTheUpgradeWasFinalized(int firstRecordedSeq) {
    State plan = app.create(json("{'berths':['B1']}"));
    var copy = new Event.Snapshot("north", 0, plan.hash(), 1, plan.toJson(), List.of());
    var edits = new ArrayList<Event.Edit>();
    String reuse = reuseOfB1("['B1']");
    for (String op : List.of(reuse, reuse, reuse + ",{'op':'equip','addBerths':['B2']}")) {
      int seq = edits.size() + 1;
      if (seq == firstRecordedSeq) {
        ((ReusedNames) plan).recordReusedNames();
      }
      assertThat(plan.apply(ops(op), seq)).isEmpty();
      edits.add(new Event.Edit("north", seq, plan.hash(), 1, "s", "c", seq, ops(op), List.of(), 0));
    }
    var records = List.of(ArchiveRecords.ofCopy(copy), ArchiveRecords.ofPage(edits));
    var board =
        new BackupManifest.Entry(
            new BoardSpec("north", app.name(), 3, "", List.of(), ""),
            edits.size(),
            new DedupWatermarks(0, List.of(), List.of()),
            List.of(0, 1));

    var archive = new BackupArchive(new BackupManifest(List.of(board)), records::get, List.of(app));

    assertThat(archive.imageOf(board).state()).isEqualTo(plan.toJson());
  }

  private static String reuseOfB1(String berths) {
    String mark =
        "{'op':'equip','addBerths':['B1'],'removeBerths':['B1'],'ifBerths':" + berths + "}";
    return String.join(",", REMOVAL, mark, ADDITION);
  }

  private String berths() {
    var found = (Answer.Found) ask(new Request.Read("north", OptionalLong.empty()), A);
    return JsonMapper.shared().readTree(found.snapshot().stateJson()).get("berths").toString();
  }

  private Request.Edit edit(long n, String op) {
    var parts = List.of(new Request.Part("north", ops(op)));
    return new Request.Edit("s", "ines", n, fleet.server(A).wallMillis(), 0, parts);
  }

  private static BoardMessage.Edit message(long n, String op) {
    return new BoardMessage.Edit(
        new EditId("s", "c", n), 1, 0, new Timestamps(0, 0, 0, 0), ops(op));
  }

  private static byte[] ops(String op) {
    return json("[" + op + "]");
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
