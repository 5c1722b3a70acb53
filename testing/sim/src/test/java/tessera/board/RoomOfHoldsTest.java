package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.fleet.Ops.annotate;
import static tessera.sim.fleet.Ops.book;
import static tessera.sim.fleet.Ops.cancel;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.app.Hold;
import tessera.app.State;
import tessera.berthplan.BerthPlanApp;
import tessera.board.machine.BoardContent;
import tessera.board.machine.BoardMessage;
import tessera.board.machine.BoardStateMachine;
import tessera.board.machine.DedupTable;
import tessera.board.machine.Timestamps;

/**
 * A full berth plan says "held" if a hold may free the room, except in the replay of an old log.
 */
final class RoomOfHoldsTest {
  private final BerthPlanApp app = new BerthPlanApp();

  @ParameterizedTest
  @CsvSource({"11, true, full", "12, true, held", "12, false, full"})
  void aBookingBeyondTheLastCall(int format, boolean isLeaving, String reason) {
    State plan = app.create(json("{'berths':['B1']}"));
    for (long i = 0; i < 10_000; i++) {
      assertThat(plan.apply(ops(book("ship" + i, "B1", 10 * i, 10 * i + 10)), 1)).isEmpty();
    }
    String held = isLeaving ? cancel("ship0") : annotate("ship0", 1);

    assertThat(reasonFor(book("new", "B1", 900_000, 900_010), plan, held, format))
        .isEqualTo(reason);
  }

  @ParameterizedTest
  @CsvSource({"removeCranes, C0, held", "removeBerths, B1, full"})
  void aCraneBeyondTheLast(String field, String name, String reason) {
    String cranes = IntStream.range(0, 1_000).mapToObj(i -> "'C" + i + "'").collect(joining(","));
    State plan = app.create(json("{'berths':['B1'],'cranes':[" + cranes + "]}"));
    String held = "{'op':'equip','%s':['%s']}".formatted(field, name);

    assertThat(reasonFor("{'op':'equip','addCranes':['new']}", plan, held, 12)).isEqualTo(reason);
  }

  private String reasonFor(String op, State plan, String held, int format) {
    assertThat(plan.hold(ops(held))).isInstanceOf(Hold.class);
    var content = new BoardContent("north", app, plan, 1, BoardContent.Observer.NONE);
    var machine = new BoardStateMachine(content, new DedupTable(), unused -> {});
    machine.adopt(format);
    var edit =
        new BoardMessage.Edit(
            new EditId("ines", "c", 1), 1, 0, new Timestamps(0, 0, 0, 0), ops(op));
    return ((Answer.Rejected) machine.deliver(edit, 1)).reason();
  }

  private static byte[] ops(String op) {
    return json("[" + op + "]");
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
