package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.MultiBoardStep;
import tessera.base.Formats;

/** Tests what an accepted loss does to the versions of an app that has not declared them. */
@ParameterizedClass
@ValueSource(ints = {Formats.RENUMBERED_EDITS, Formats.EXACT_REPLAY})
final class UndeclaredVersionsTest {
  private final ScriptedReplica replica = ScriptedReplica.ofUsersApp(new JobApp(), 4L << 30);

  UndeclaredVersionsTest(int format) {
    replica.format.raiseTo(format);
  }

  @Test
  void aVersionThatALostEditMayHaveHadMatchesNothing() {
    replica.submit(replica.edit(1, "0"));
    surviveALoss();
    var resent = (Answer.Confirmed) replica.ask(replica.edit(1, "0"));

    assertThat(resent.seqs()).containsEntry("north", versionOn(replica));
    assertThat(replica.ask(replica.edit(2, "1"))).isInstanceOf(Answer.Rejected.class);
  }

  @Test
  void anEditThatNamesAnEarlierOnesVersionStillApplies() {
    replica.submit(replica.edit(1, "0"));
    replica.submit(replica.edit(2, "1"));
    surviveALoss();
    var peer = ScriptedReplica.ofUsersApp(new JobApp(), 4L << 30);
    peer.installSnapshotOf(replica);

    assertThat(versionOn(peer)).isEqualTo(replica.board.seq() - 1);
    assertThat(peer.board.machine().digest()).isEqualTo(replica.board.machine().digest());
  }

  /** Only the app knows that "1" is a version, so {@code accept-loss} asks before it risks this. */
  @Test
  void aLoggedEditThatMayMeanALostVersionIsAppliedButNoLaterOne() {
    replica.submit(replica.edit(1, "0"));
    replica.submit(replica.edit(2, "1"));
    surviveALoss();

    assertThat(replica.ask(replica.edit(2, "1"))).isInstanceOf(Answer.Confirmed.class);
    assertThat(replica.ask(replica.edit(3, "2"))).isInstanceOf(Answer.Rejected.class);
  }

  @Test
  void anEditThatWouldHaveAnotherEffectKeepsItsNumber() {
    replica.submit(replica.edit(1, "-7"));

    surviveALoss();

    assertThat(versionOn(replica)).isEqualTo(7);
  }

  @Test
  void aHeldPartThatNamesSuchAVersionStillApplies() {
    replica.ask(replica.edit(1, "0"));
    var id = new EditId("s", "mover", 1);
    List<String> boards = List.of("east", "north");
    var voted =
        (Answer.Voted)
            replica.ask(new MultiBoardStep.Ask("north", id, 0, boards, 1, "1".getBytes(UTF_8)));
    surviveALoss();

    Answer applied =
        replica.ask(new MultiBoardStep.Commit("north", id, voted.timestamp(), voted.timestamp()));

    assertThat(applied).isEqualTo(new Answer.Reached(versionOn(replica)));
  }

  private void surviveALoss() {
    replica.decree();
    replica.deliverAll();
    replica.beginEra(0);
  }

  private static long versionOn(ScriptedReplica copy) {
    return Long.parseLong(new String(copy.board.machine().content().state().toJson(), UTF_8));
  }
}
