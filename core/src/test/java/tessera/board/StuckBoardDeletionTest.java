package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.CatalogAnswer;
import tessera.api.CatalogRequest;
import tessera.api.EditId;
import tessera.api.MultiBoardStep;
import tessera.base.Formats;
import tessera.board.machine.BoardMessage;
import tessera.testing.BrokenPromise;

/** Tests the deletion of a board whose app fails to apply its part of a committed move. */
final class StuckBoardDeletionTest {
  private final ScriptedReplica north = ScriptedReplica.created();

  /** A deletion is answered only once the deleted board has no holds. */
  @Test
  @ExpectedToFail(
      value = "only a purge skips a part that cannot be applied",
      withExceptions = BrokenPromise.class)
  void aDeletionEndsOrLeavesTheBoardAsItWas() {
    north.format.raiseTo(Formats.REVISIONS);
    commitADivisionByZero();
    assertThat(north.board.machine().timestampQueue().isStuck()).isTrue();
    var deletion = new CatalogRequest.SetDeleted("north", true, false);
    var present =
        (CatalogAnswer.Revision) ask(new CatalogRequest.ReadRevision("north", deletion.settings()));

    ask(new CatalogRequest.Configure(present.number(), deletion));
    north.pass(Duration.ofMinutes(1));

    var now = (CatalogAnswer.Marks) ask(new CatalogRequest.ReadMarks("north"));
    BrokenPromise.require(!(now.marks().isDeleted() && now.hasHolds()), "a deletion ends", now);
  }

  private void commitADivisionByZero() {
    north.applyEdits(1, "5");
    var part =
        new MultiBoardStep.Ask(
            "north",
            new EditId("planners", "ines", 1),
            north.clock.wallMillis(),
            List.of("east", "north"),
            1,
            "divide".getBytes(UTF_8));
    Answer voted = north.board.machine().deliver(new BoardMessage.Asked(part), north.position());
    long vote = ((Answer.Voted) voted).timestamp();
    north.applyEdits(1, "-5");
    north.submit(new MultiBoardStep.Commit("north", vote, vote));
    north.deliverAll();
  }

  private Answer ask(CatalogRequest.ToBoard request) {
    var answers = new ArrayList<Answer>();
    north.board.queries().serve(request, answers::add);
    north.deliverAll();
    north.settle();
    return answers.get(0);
  }
}
