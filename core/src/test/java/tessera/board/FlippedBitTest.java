package tessera.board;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.board.Answers.brief;

import java.lang.reflect.Field;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tessera.api.Answer;
import tessera.api.EditId;
import tessera.api.Request;
import tessera.app.State;
import tessera.group.api.Group;

/** Flips bits in a replica's memory, where no hash that is kept would show it. */
class FlippedBitTest {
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
    assertThat(shownAfterAFlip(0)).isEqualTo("5");
  }

  @Test
  @ExpectedToFail(
      value = "a user's state is checked by a restore, and so only if it has up to 256 KiB",
      withExceptions = AssertionError.class)
  void aUsersLargeStateIsRebuiltBeforeItIsShown() throws Exception {
    assertThat(shownAfterAFlip(300 << 10)).isEqualTo("5");
  }

  private static String shownAfterAFlip(int paddingBytes) throws Exception {
    var replica = ScriptedReplica.ofUsersApp(new PaddedTallyApp(paddingBytes), 4L << 30);
    assertThat(brief(replica.ask(replica.edit(1, "5")))).isEqualTo("confirmed 1");

    Object copying = field(replica.board.state(), "state").get();
    State own = (State) field(copying, "state").get();
    ((PaddedTallyApp.Tally) own).total ^= 2;

    byte[] json = ((Answer.Found) replica.board.show()).snapshot().stateJson();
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
