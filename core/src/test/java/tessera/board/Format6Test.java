package tessera.board;

import static java.time.Duration.ofDays;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.board.Answers.brief;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.api.Answer;
import tessera.api.Request;
import tessera.app.Format7Hash;
import tessera.base.Encoder;
import tessera.group.api.Application;

/**
 * Tests loading a board that was written in disk format 6. Ines added 1. Omar added 10 while the
 * clocks were 30 days ahead. The clocks were then corrected, and Mei's edit, which would have added
 * 100, was answered as expired.
 */
class Format6Test {
  private static final List<String> LOG =
      List.of(
          "0108706c616e6e65727304696e65730180a0f1c2b13400a0f8dec2b134a0f8dec2b134000131",
          "0108706c616e6e657273046f6d61720180b0ec96bb3400a088da96bb348090fbd309a0f8dec2b134023130",
          "0108706c616e6e657273036d65690180a0f1c2b13400a088da96bb3400a088da96bb3403313030");

  private static final String SNAPSHOT =
      "060101056e6f7274680574616c6c7902313102a088da96bb3400020e383a706c616e6e657273696e6573"
          + "00f09584c3b134010101f09584c3b134000e383a706c616e6e6572736f6d617200f0a5ff96bb34010102"
          + "f0a5ff96bb34000000000000002603410100000000000000000100000000000000044201000000000000"
          + "00000b00000000000000";

  private final ScriptedReplica replica = ScriptedReplica.created();

  @Test
  void itsLogIsReplayedAsItWasDeliveredAndTheBoardThenTakesEdits() {
    LOG.forEach(entry -> replica.deliver(HexFormat.of().parseHex(entry), Application.NO_TICKET));

    assertRecovered();
  }

  @Test
  void itsSnapshotIsLoadedAndTheBoardThenTakesEdits() {
    replica.board.restore(HexFormat.of().parseHex(SNAPSHOT));

    assertRecovered();
  }

  @Test
  void replicasAgreeWhetherTheyStartedFromTheLogOrFromTheSnapshot() {
    var twin = ScriptedReplica.created();
    LOG.forEach(entry -> replica.deliver(HexFormat.of().parseHex(entry), Application.NO_TICKET));
    twin.board.restore(HexFormat.of().parseHex(SNAPSHOT));

    replica.ask(replica.edit("mei", 1, 0, "100"));
    twin.deliver(replica.logged.lastEntry().getValue(), Application.NO_TICKET);

    assertThat(twin.tally()).isEqualTo(replica.tally());
    assertThat(outcomesOf(twin)).isEqualTo(outcomesOf(replica));
  }

  @Test
  void theHistoryOfAReplayedEditHasTheFormerHash() {
    LOG.forEach(entry -> replica.deliver(HexFormat.of().parseHex(entry), Application.NO_TICKET));

    var page = (Answer.Edits) replica.ask(new Request.History("north", 1, 1));

    assertThat(page.events().get(0).hash()).isEqualTo(Format7Hash.of(replica.board.state()));
  }

  private static byte[] outcomesOf(ScriptedReplica holder) {
    var out = new Encoder();
    holder.board.machine().dedupTable().write(out);
    return out.toBytes();
  }

  @Test
  void oneSlowClockDoesNotLowerItsFloor() {
    replica.board.restore(HexFormat.of().parseHex(SNAPSHOT));
    replica.leap(ofDays(29));
    Request.Edit forgotten = replica.edit("sam", 1, 0, "1000");
    // The true time is the day after the old floor, and only this server's clock is behind.
    replica.clocks.skewMillis.put(ScriptedReplica.B, ofDays(2).toMillis());
    replica.clocks.skewMillis.put(ScriptedReplica.C, ofDays(2).toMillis());

    assertThat(brief(replica.ask(forgotten))).isEqualTo("expired");
  }

  private void assertRecovered() {
    assertThat(replica.tally()).isEqualTo(11);
    assertThat(brief(replica.ask(replica.edit("ines", 1, 0, "1")))).isEqualTo("confirmed 1");
    assertThat(brief(replica.ask(replica.edit("ines", 2, 0, "1")))).isEqualTo("confirmed 3");

    for (int day = 0; day < 30; day++) {
      replica.applyEdits(1, "0");
      replica.pass(ofDays(1));
    }
    assertThat(brief(replica.ask(replica.edit("omar", 1, 0, "10")))).isEqualTo("expired");
    assertThat(brief(replica.ask(replica.edit("omar", 2, 0, "10")))).isEqualTo("confirmed 34");
  }
}
