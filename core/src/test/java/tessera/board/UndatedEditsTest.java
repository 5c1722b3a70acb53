package tessera.board;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.board.Answers.brief;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Report;
import tessera.api.Request;
import tessera.board.machine.DedupTable;
import tessera.board.machine.ForgottenEdits;

/** Tests late copies of edits without {@code at}, each of which gets a new stamp. */
class UndatedEditsTest {
  private final ScriptedReplica replica = ScriptedReplica.created();
  private int others;

  @Test
  void aCopyHasExpiredOnceItsClientIsDropped() {
    assertThat(send("feed", 1)).isEqualTo("confirmed 1");
    assertThat(send("feed", 2)).isEqualTo("confirmed 2");
    passWithOtherEdits(30);

    assertThat(send("feed", 2)).isEqualTo("expired");
    assertThat(send("feed", 3)).startsWith("confirmed");
    assertThat(send("feed", 1)).isEqualTo("expired");
    assertThat(replica.tally()).isEqualTo(3);
  }

  @Test
  void soHasOneWhoseClientWentOn() {
    for (int n = 1; n <= 30; n++) {
      assertThat(send("feed", n)).isEqualTo("confirmed " + n);
      replica.pass(ofMinutes(1));
    }

    assertThat(send("feed", 1)).isEqualTo("expired");
    assertThat(send("feed", 30)).isEqualTo("confirmed 30");
  }

  @Test
  void soHasOneOfAnEditThatHadItsTime() {
    replica.ask(replica.edit("feed", 1, 0, "1"));
    passWithOtherEdits(30);

    assertThat(send("feed", 1)).isEqualTo("expired");
  }

  @Test
  void aNewEditWithATimeMayHaveALowNumber() {
    send("feed", 9);
    passWithOtherEdits(30);

    assertThat(brief(replica.ask(replica.edit("feed", 1, 0, "1")))).startsWith("confirmed");
  }

  @Test
  void aCopyWhoseClientHasLostItsNameIsAppliedOnceMore() {
    send("feed", 1);
    loseTheNames();

    String again = send("feed", 1);

    assertThat(again).startsWith("confirmed");
    assertThat(send("feed", 1)).isEqualTo(again);
    assertThat(replica.tally()).isEqualTo(2);
  }

  @Test
  void aBoardThatRequiresATimeTakesNoSuchCopy() {
    String first = send("feed", 1);
    assertThat(requireAt(true).requireAt()).isTrue();
    assertThat(send("feed", 1)).isEqualTo(first);
    loseTheNames();

    assertThat(send("feed", 1)).isEqualTo("malformed");
    assertThat(replica.tally()).isEqualTo(1);
    DedupTable table = replica.board.machine().dedupTable();
    assertThat(DedupTable.after(table.judged(new ArrayList<>())).requiresAt())
        .as("after a restore")
        .isTrue();

    assertThat(requireAt(false).requireAt()).isNull();
    assertThat(send("feed", 2)).startsWith("confirmed");
  }

  private Report.Retention requireAt(boolean isRequired) {
    var answers = new ArrayList<Answer>();
    replica
        .board
        .queries()
        .retention(Request.Retention.requiringAt(replica.board.name(), isRequired), answers::add);
    replica.settle();
    replica.deliverAll();
    return (Report.Retention) answers.get(0);
  }

  /** A board keeps few names while one of its members is short of memory. */
  private void loseTheNames() {
    var small = ScriptedReplica.ofBallast(6 << 20);
    replica.clocks.headrooms.put(ScriptedReplica.C, small.clocks.announcedHeadroom);
    passWithOtherEdits(3 * ForgottenEdits.NAMED);
    replica.pass(ofDays(ForgottenEdits.NAMED_DAYS + 1));
    passWithOtherEdits(30);
  }

  private void passWithOtherEdits(int minutes) {
    for (int minute = 0; minute < minutes; minute++) {
      replica.pass(ofMinutes(1));
      replica.ask(replica.edit("other" + ++others, 1, 0, "0"));
    }
  }

  private String send(String client, long n) {
    Request.Edit edit = replica.edit(client, n, 0, "1");
    return brief(
        replica.ask(
            new Request.Edit(
                edit.subject(),
                client,
                n,
                edit.atMillis(),
                0,
                edit.parts(),
                0,
                /* isStampedHere= */ true)));
  }
}
