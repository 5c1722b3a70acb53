package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.app.State;
import tessera.berthplan.BerthPlanApp;
import tessera.board.machine.BoardContent;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardStateMachine;
import tessera.board.machine.DedupTable;
import tessera.board.machine.Timestamps;

/** A logged edit is rejected for the reason that the format of its log gave. */
final class Format7ReasonsTest {
  private static final String BOOKING =
      "{'op':'book','call':{'id':'%s','berth':'B1','start':0,'end':10}}";

  @ParameterizedTest
  @CsvSource({"7, missing", "9, held"})
  void anEditThatFailsBeforeItReachesAHeldWindow(int format, String reason) {
    var app = new BerthPlanApp();
    State plan = app.create(json("{'berths':['B1']}"));
    plan.hold(json("[" + BOOKING.formatted("moving") + "]"));
    var content = new BoardContent("north", app, plan, 0, BoardContent.Observer.NONE);
    var machine = new BoardStateMachine(content, new DedupTable(), unused -> {});
    byte[] ops = json("[{'op':'cancel','id':'nowhere'}," + BOOKING.formatted("new") + "]");
    var edit =
        new BoardMessage.Edit(
            new EditId("ines", "c", 1), 1, 0, new Timestamps(0, 0, 0, format, 0), ops);

    Answer answer = machine.deliver(BoardMessage.read(edit.toBytes()), 1);

    assertThat(((Answer.Rejected) answer).reason()).isEqualTo(reason);
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
