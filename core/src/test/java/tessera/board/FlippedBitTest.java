package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.board.Answers.brief;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Request;
import tessera.api.StateDigest;
import tessera.board.PaddedTallyApp.Check;
import tessera.board.PaddedTallyApp.Tally;
import tessera.group.api.Group;
import tessera.guard.GuardedApp;
import tessera.guard.GuardedState;

/** Flips bits in a replica's memory, where no hash that is kept would show it. */
class FlippedBitTest {
  /** A state of this size is not checked by a restore. */
  private static final int LARGE = 300 << 10;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aResendIsNotAnsweredFromAnOutcomeThatHasChanged(int column) throws Exception {
    var replica = ScriptedReplica.created();
    Request.Edit first = replica.edit(1, "5");
    replica.ask(first);
    replica.ask(replica.edit(2, "5"));
    replica.ask(replica.edit(3, "5"));

    Object clients = field(replica.board.machine().dedupTable(), "clients").get();
    var find = clients.getClass().getDeclaredMethod("find", EditId.class);
    find.setAccessible(true);
    Object client = find.invoke(clients, new EditId(first.subject(), first.client(), 1));
    ((long[]) field(field(client, "first").get(), "cells").get())[column] ^= 4;

    assertThat(replica.ask(first)).isInstanceOf(Answer.Refused.class);
    assertThat(replica.status()).isEqualTo(Group.Status.DIVERGED);
  }

  @Test
  void anEditIsJudgedOnABitThatHasFlippedSinceTheLastCheck() {
    var app = new JobApp();
    var replica = ScriptedReplica.ofUsersApp(app, 4L << 30);
    replica.ask(replica.edit(1, "0"));

    app.states.forEach(job -> job.version ^= 4);

    assertThat(replica.ask(replica.edit(2, "1"))).isInstanceOf(Answer.Rejected.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100 << 10})
  void cachedJsonThatHasChangedIsNotShownAgain(int paddingBytes) {
    var replica = ScriptedReplica.ofUsersApp(new PaddedTallyApp(paddingBytes), 4L << 30);
    replica.ask(replica.edit(1, "5"));
    byte[] cached = ((Answer.Found) replica.board.show()).snapshot().stateJson();
    byte[] sound = cached.clone();

    cached[0] ^= 2;

    assertThat(((Answer.Found) replica.board.show()).snapshot().stateJson()).isEqualTo(sound);
  }

  @Test
  void aUsersStateIsRebuiltBeforeItIsShown() throws Exception {
    assertThat(shown(flipped(0, Check.NONE))).isEqualTo("5");
  }

  @Test
  void aUsersLargeStateIsRebuiltBeforeItIsShown() throws Exception {
    assertThat(shown(flipped(LARGE, Check.SOUND))).isEqualTo("5");
  }

  @Test
  void aCheckThatAlwaysFailsCostsOneRebuild() throws Exception {
    ScriptedReplica replica = flipped(LARGE, Check.ALWAYS_FAILS);
    assertThat(shown(replica)).isEqualTo("5");
    Tally rebuilt = tallyOf(replica);

    replica.ask(replica.edit(2, "5"));

    assertThat(shown(replica)).isEqualTo("10");
    assertThat(tallyOf(replica)).isSameAs(rebuilt);
  }

  @Test
  void aFlipThatNoCheckSeesChangesTheDigestEvenIfTheSoundStateIsCached() throws Exception {
    ScriptedReplica replica = withFive(LARGE, Check.NONE);
    String sound = sampledDigest(replica);

    tallyOf(replica).total ^= 2;

    assertThat(sampledDigest(replica)).isNotEqualTo(sound);
  }

  @Test
  void aFlipThatNoCheckSeesReachesNeitherASnapshotNorABackup() throws Exception {
    ScriptedReplica replica = flipped(LARGE, Check.NONE);
    var app = new GuardedApp(new PaddedTallyApp(LARGE), "1");
    var state = (GuardedState) replica.board.state();
    assertThat(shown(replica)).isEqualTo("7");

    assertThat(text(app.restore(state.snapshot()).toJson())).isEqualTo("5");
    assertThat(text(app.fromBackup(state.toBackup()).toJson())).isEqualTo("5");
  }

  @Test
  void aFlipThatNoCheckSeesDoesNotBecomeTheBaseOfTheReplayLog() throws Exception {
    ScriptedReplica replica = flipped(LARGE, Check.NONE);

    ((GuardedState) replica.board.state()).rebaseIfSmaller();

    assertThat(shown(replica)).isEqualTo("5");
  }

  private static ScriptedReplica withFive(int paddingBytes, Check check) {
    var replica = ScriptedReplica.ofUsersApp(new PaddedTallyApp(paddingBytes, check), 4L << 30);
    assertThat(brief(replica.ask(replica.edit(1, "5")))).isEqualTo("confirmed 1");
    return replica;
  }

  private static ScriptedReplica flipped(int paddingBytes, Check check) throws Exception {
    ScriptedReplica replica = withFive(paddingBytes, check);
    tallyOf(replica).total ^= 2;
    return replica;
  }

  private static Tally tallyOf(ScriptedReplica replica) throws Exception {
    Object copying = field(replica.board.state(), "state").get();
    return (Tally) field(copying, "state").get();
  }

  private static String shown(ScriptedReplica replica) {
    return text(((Answer.Found) replica.board.show()).snapshot().stateJson());
  }

  private static String sampledDigest(ScriptedReplica replica) {
    var answers = new ArrayList<Answer>();
    replica.board.sample(OptionalLong.empty(), answers::add);
    return StateDigest.of(((Answer.Found) answers.get(0)).snapshot().stateJson());
  }

  private static String text(byte[] json) {
    return new String(json, UTF_8).strip();
  }

  private record Access(Object owner, Field field) {
    Object get() throws IllegalAccessException {
      return field.get(owner);
    }
  }

  private static Access field(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return new Access(owner, field);
  }
}
