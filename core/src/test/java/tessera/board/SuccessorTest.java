package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.board.Answers.brief;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Request;
import tessera.api.Step;

/** Board north is deleted and made again, while clients and other boards still talk of the old. */
final class SuccessorTest {
  private final ScriptedReplica old = ScriptedReplica.created();
  private final long nowMillis = old.clock.wallMillis();

  @Test
  void aMoveThatIsStampedAnewIsNotDecidedAgain() {
    deliver(old, decide(1, nowMillis));
    deliver(old, new Message.Asked(remind(old.id().number(), 1, 1)));

    ScriptedReplica heir = succeed(old);

    assertThat(brief(deliver(heir, decide(1, nowMillis + 1_000)))).isEqualTo("settled");
    assertThat(brief(deliver(succeed(heir), decide(1, nowMillis + 2_000)))).isEqualTo("settled");
  }

  @Test
  void anEditOfOneBoardIsNotAppliedToBoth() {
    Request.Edit edit = old.edit(1, "5");
    old.ask(edit);

    ScriptedReplica heir = succeed(old);

    assertThat(brief(heir.ask(edit))).isEqualTo("settled");
    assertThat(brief(heir.ask(heir.edit(2, "5")))).isEqualTo("confirmed 1");
  }

  @Test
  void aSealedDeciderGivesNoOutcomeThatItsSuccessorCouldContradict() {
    seal(old);

    assertThat(deliver(old, decide(1, nowMillis))).isInstanceOf(Answer.Refused.class);
    assertThat(old.ask(remind(old.id().number(), 1, 0))).isEqualTo(Answer.Verdict.RELEASE);
    assertThat(old.ask(old.edit(1, "1"))).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aSealedDeciderDoesNotReleaseAHoldThatItsSuccessorAskedFor() {
    seal(old);

    assertThat(old.ask(remind(old.id().number() + 1, 1, 0))).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aSuccessorIsNotGivenTheVoteThatItsPredecessorMayHaveReleased() {
    assertThat(old.ask(askedBy(1))).isInstanceOf(Answer.Voted.class);

    assertThat(brief(old.ask(askedBy(2)))).isEqualTo("held at 0");
  }

  @Test
  void aFastClockOfThePastDoesNotExpireTheSuccessorsEdits() {
    deliver(old, decide(1, nowMillis + Duration.ofDays(365).toMillis()));
    deliver(old, new Message.Asked(remind(old.id().number(), 1, 1)));

    ScriptedReplica heir = succeed(old);

    assertThat(brief(heir.ask(heir.edit(2, "5")))).isEqualTo("confirmed 1");
  }

  @Test
  void withTooManyClientsAFloorStopsTheResends() {
    for (int client = 0; client < 2_000; client++) {
      old.ask(old.edit("client " + client, 1, 0, "1"));
    }

    deliver(old, decide(1, nowMillis));
    deliver(old, new Message.Asked(remind(old.id().number(), 1, 1)));

    assertThat(brief(deliver(succeed(succeed(old)), decide(1, nowMillis)))).isEqualTo("expired");
  }

  @Test
  void withTooManyClientsAnEditOfOneBoardIsNotAppliedToBothThoughTheClockStandsStill() {
    Request.Edit edit = old.edit(1, "5");
    old.ask(edit);
    for (int client = 0; client < 2_000; client++) {
      old.ask(old.edit("client " + client, 1, 0, "1"));
    }

    assertThat(brief(succeed(old).ask(edit))).isEqualTo("expired");
  }

  private static void seal(ScriptedReplica replica) {
    replica.board.seal();
    replica.deliverAll();
  }

  private static ScriptedReplica succeed(ScriptedReplica deleted) {
    seal(deleted);
    var heir = new ScriptedReplica();
    heir.installView();
    heir.board.create(
        "north", "tally", "0".getBytes(UTF_8), requireNonNull(deleted.board.legacy()));
    heir.deliverAll();
    return heir;
  }

  private static Answer deliver(ScriptedReplica replica, Message message) {
    return replica.board.machine().deliver(message, replica.position());
  }

  private static Message decide(long n, long atMillis) {
    var own = new Message.Edit(id(n), atMillis, 0, new Floors(0, 0, 0), "1".getBytes(UTF_8));
    return new Message.Decide(own, List.of(new Vote("south", 5)), null);
  }

  private Step remind(int group, long n, long seq) {
    return new Step.Remind("north", group, id(n), nowMillis, "south", 5, seq, 0);
  }

  private Step askedBy(int group) {
    return new Step.Ask(
        "north", id(1), nowMillis, List.of("east", "north"), group, 1, "1".getBytes(UTF_8));
  }

  private static EditId id(long n) {
    return new EditId("planners", "ines", n);
  }
}
