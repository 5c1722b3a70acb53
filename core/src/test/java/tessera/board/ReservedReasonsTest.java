package tessera.board;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.base.Formats;

/** Tests an app's reasons that mean something else to clients. */
final class ReservedReasonsTest {
  private final ScriptedReplica replica = ScriptedReplica.ofUsersApp(new TallyApp(), 4L << 30);

  @Test
  void theyGetAPrefixAndSoAreFinal() {
    replica.board.machine().adopt(Formats.RESERVED_REASONS);

    assertThat(reasonOf(1, "aborted")).isEqualTo("app_aborted");
    assertThat(reasonOf(2, "held")).isEqualTo("app_held");
    assertThat(reasonOf(3, "overloaded")).isEqualTo("overloaded");
  }

  private String reasonOf(long n, String word) {
    var rejected = (Answer.Rejected) replica.ask(replica.edit(n, "say " + word));
    assertThat(rejected.isWorthRetrying()).isFalse();
    return rejected.reason();
  }
}
